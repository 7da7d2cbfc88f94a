/* As thread_calls.cpp, for what only C has. */
#include <pthread.h>
#include <stdio.h>
#include <threads.h>
#include <unistd.h>

static void say(void* text) { puts(text); }

static void wait_or_leave(void* leaves) {
  pthread_cleanup_push(say, "inner");
  if (leaves != NULL) pthread_exit(leaves);
  sleep(1000);
  pthread_cleanup_pop(0);
}

static void* clean_up(void* leaves) {
  pthread_cleanup_push(say, "popped");
  pthread_cleanup_pop(0);
  pthread_cleanup_push(say, "outer");
  wait_or_leave(leaves);
  pthread_cleanup_pop(0);
  return NULL;
}

static mtx_t mutex;
static cnd_t changed;
static tss_t key;
static int turn;

static void greet(void) { puts("once"); }

static int take_turn(void* number) {
  static once_flag once = ONCE_FLAG_INIT;
  call_once(&once, greet);
  tss_set(key, number);
  mtx_lock(&mutex);
  while (turn != *(int*)tss_get(key)) cnd_wait(&changed, &mutex);
  printf("turn %d\n", turn++);
  thrd_sleep(&(struct timespec){0, 20000000}, NULL);
  cnd_broadcast(&changed);
  mtx_unlock(&mutex);
  thrd_exit(-*(int*)number);
}

static void* outlive_main(void* main_thread) {
  pthread_join(*(pthread_t*)main_thread, NULL);
  puts("done 7");
  return NULL;
}

int main(void) {
  static pthread_t thread;
  void* result = NULL;
  pthread_create(&thread, NULL, clean_up, "left");
  pthread_join(thread, &result);
  puts(result);
  pthread_create(&thread, NULL, clean_up, NULL);
  pthread_cancel(thread);
  pthread_join(thread, &result);
  printf("cancelled %d\n", result == PTHREAD_CANCELED);

  int numbers[] = {2, 0, 1};
  thrd_t threads[3];
  mtx_init(&mutex, mtx_plain);
  cnd_init(&changed);
  tss_create(&key, NULL);
  for (int i = 0; i < 3; ++i) thrd_create(&threads[i], take_turn, &numbers[i]);
  int sum = 0;
  for (int i = 0, code = 0; i < 3; ++i, sum = 10 * sum + code) thrd_join(threads[i], &code);
  printf("codes %d\n", sum);

  thread = pthread_self();
  pthread_create(&(pthread_t){0}, NULL, outlive_main, &thread);
  pthread_exit(NULL);
}
