tickrec_library(format LINKS tickrec_base dep::lz4 dep::openssl dep::protobuf dep::zstd)
