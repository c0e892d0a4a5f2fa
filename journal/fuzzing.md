# What the fuzz targets reach

The two earlier targets reached neither the recording decompressor, entries, checkpoint files, clock messages, commands nor imported traces. They now do.
