# Agreement does not outrun execution
