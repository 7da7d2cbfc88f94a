tickrec_library(scripts LINKS tickrec_types dep::lua_for_cpp)
