# For tickrec-link. Of the symbols that a link lacks, one to a line, it names those of OpenMP and TBB as their
# user knows them. A line may also be "container NAME".
function construct() {
  if (/^container /) return "tbb::" substr($0, length($1) + 2) ", beside parallel loops"
  if (/^(__)?kmpc?_/) return "OpenMP as Clang compiles it: build those files with GCC"
  if (/^GOMP_.*(ordered|doacross)/) return "omp ordered"
  if (/^GOMP_.*cancel/) return "omp cancel"
  if (/^GOMP_taskloop/) return "omp taskloop"
  if (/^GOMP_(task|parallel_reductions|workshare_task)/) return "omp task"
  if (/^GOMP_(target|teams|offload)/) return "omp target or omp teams"
  if (/^GOMP_single_copy/) return "the clause copyprivate"
  if (/^GOMP_(loop|loop_ull|sections2|scope)_start/) return "omp scan, a task reduction or a conditional lastprivate"
  if (/^GOMP_(alloc|free)/) return "the clause allocate"
  if (/^(GOACC|acc)_/) return "OpenACC"
  if (/^(GOMP|omp)_/) return "a function of OpenMP"
  if (!/tbb::detail::r1::/) return ""
  if (/r1::wait\(/) return "tbb::task_group, a flow graph or a wait for an arena"
  if (/r1::(enqueue|submit)\(/) return "tbb::task_arena::enqueue or a flow graph"
  if (/r1::(parallel_pipeline|set_end_of_input)\(/) return "tbb::parallel_pipeline"
  if (/r1::(suspend|resume|current_suspend_point)\(/) return "a resumable task of TBB"
  if (/r1::observe\(/) return "tbb::task_scheduler_observer"
  if (/bounded_queue/) return "tbb::concurrent_bounded_queue"
  if (/_address|mutex/) return "a mutex of TBB that sleeps: use std::mutex"
  if (/itt_/) return "TBB's profiling: build without TBB_USE_DEBUG or TBB_USE_PROFILING_TOOLS"
  return "a function of TBB"
}

construct() != "" {
  name = $0
  sub(/\(.*/, "", name)
  print "  " construct() (/^container / ? "" : " (" name ")")
}
