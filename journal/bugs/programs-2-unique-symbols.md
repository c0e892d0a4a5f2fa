# A deployed C++ library used the former version's constants

An independent test of cd37a280 found it: version 2 gave version 1's 2,400 kW instead of 600.

**Cause.** GCC binds inline variables as `STB_GNU_UNIQUE`, of which the dynamic loader keeps one copy per process, whatever `RTLD_LOCAL` says.

**Fix.** The loader rewrites each such definition to a protected global one. That includes those of the standard library's templates, because
`std::visit` keeps pointers to the user's code in one.

**Test.** `two_libraries_share_no_unique_symbol`.
