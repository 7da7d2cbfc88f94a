tickrec_library(doctor LINKS tickrec_rerun tickrec_compare tickrec_capture dep::capstone)
