// Two statics of one name, which gcc tells apart only by their order.
#define COUNTER(name) \
  int name(void) {    \
    static int count; \
    return ++count;   \
  }

#ifdef SWAPPED_STATICS
COUNTER(count_holes)
COUNTER(count_cuts)
#else
COUNTER(count_cuts)
COUNTER(count_holes)
#endif
