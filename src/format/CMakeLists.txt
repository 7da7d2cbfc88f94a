tickrec_library(format LINKS tickrec_base tickrec_elf dep::lz4 dep::openssl dep::protobuf dep::zstd)
