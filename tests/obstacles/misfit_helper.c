int misfit_helper(void) { return 1; }
