static _Thread_local int calls;

int misfit_helper(void) { return ++calls; }
