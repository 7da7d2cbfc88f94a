// tickrec/background.h, in a server that runs by itself. Its threads have the machine's cores.
#include "tickrec/background.h"

#include <cstdlib>
#include <cstring>

void tickrec_work_in_background(void) {}

void tickrec_run_outside(tickrec_outside_job* job, const void* input, size_t input_size,
                         void* result, size_t result_size) {
  void* const copy = std::malloc(input_size + 1);  // The result may take the input's place.
  if (copy == nullptr) std::abort();
  if (input_size > 0) std::memcpy(copy, input, input_size);
  if (result_size > 0) std::memset(result, 0, result_size);
  job(copy, input_size, result, result_size);
  std::free(copy);
}
