# A serial number with one character per register was empty

**Found by.** An independent test of the fixes to the gateways.

**How it showed.** Commissioning refused it as an unknown identity. With the other byte order, only its first character would have been compared.

**Cause.** Strings had come to end at their first NUL.

**Fix.** A string whose first register has a character, and whose registers all leave the same byte 0, is decoded without its NULs, up to its first register of 0. NULs before printable text that reaches the field's end are padding.

**Test.** `a_serial_number_with_one_character_per_register_is_whole`, `padding_on_either_side_is_no_part_of_a_serial_number`.

**Cost.** None.
