// oneTBB's library is not instrumented, so the thread sanitizer cannot see it hand a task, its end
// or a block of memory from one thread to another, and would call all of them races. The linker
// puts these functions in front of the library's, and they tell it of just those handovers. Tasks
// that run side by side stay unordered, so that races between them are still found.

#include <sanitizer/tsan_interface.h>
#include <tbb/task_group.h>

#include <new>

namespace {

using tbb::task_group_context;
using tbb::detail::d1::execution_data;
using tbb::detail::d1::small_object_pool;
using tbb::detail::d1::task;
using tbb::detail::d1::wait_context;

constexpr std::align_val_t kCacheLines{tbb::detail::max_nfs_size};

// Takes a task to whichever thread will run it.
class Escort final : public task {
 public:
  explicit Escort(task& charge) : charge_(&charge) { __tsan_release(this); }

  task* execute(execution_data& data) override { return deliver(&task::execute, data); }
  task* cancel(execution_data& data) override { return deliver(&task::cancel, data); }

 private:
  // If the task throws, the library comes back to cancel it.
  task* deliver(task* (task::*step)(execution_data&), execution_data& data) {
    __tsan_acquire(this);
    task* next = (charge_->*step)(data);
    delete this;
    return next;
  }

  task* charge_;
};

// Tasks count themselves out in the open, and the library watches the count.
struct Awaiting {
  ~Awaiting() { __tsan_acquire(reinterpret_cast<uint64_t*>(&context) + 1); }
  wait_context& context;
};

void* received(void* block) {
  __tsan_acquire(block);
  return block;
}

void* given_up(void* block) {
  __tsan_release(block);
  return block;
}

}  // namespace

// CMakeLists.txt reads the symbols from here, to give them to the linker.
#define WRAP(symbol, Result, name, ...)                                   \
  Result real_##name(__VA_ARGS__) asm("__real__ZN3tbb6detail2r1" symbol); \
  Result name(__VA_ARGS__) asm("__wrap__ZN3tbb6detail2r1" symbol);        \
  Result name(__VA_ARGS__)

WRAP("5spawnERNS0_2d14taskERNS2_18task_group_contextE", void, spawn, task& spawned,
     task_group_context& group) {
  real_spawn(*new Escort(spawned), group);
}

WRAP("4waitERNS0_2d112wait_contextERNS2_18task_group_contextE", void, await, wait_context& context,
     task_group_context& group) {
  const Awaiting awaiting{context};
  real_await(context, group);
}

WRAP("16execute_and_waitERNS0_2d14taskERNS2_18task_group_contextERNS2_12wait_contextES6_", void,
     execute, task& root, task_group_context& group, wait_context& context,
     task_group_context& awaited) {
  const Awaiting awaiting{context};
  real_execute(root, group, context, awaited);
}

WRAP("8allocateERPNS0_2d117small_object_poolEm", void*, allocate, small_object_pool*& pool,
     size_t bytes) {
  return received(real_allocate(pool, bytes));
}

WRAP("8allocateERPNS0_2d117small_object_poolEmRKNS2_14execution_dataE", void*, allocate_in_task,
     small_object_pool*& pool, size_t bytes, const execution_data& data) {
  return received(real_allocate_in_task(pool, bytes, data));
}

WRAP("10deallocateERNS0_2d117small_object_poolEPvmRKNS2_14execution_dataE", void, deallocate,
     small_object_pool& pool, void* block, size_t bytes, const execution_data& data) {
  real_deallocate(pool, given_up(block), bytes, data);
}

// The library's containers reuse their blocks between threads, so they get the watched heap.
WRAP("22cache_aligned_allocateEm", void*, allocate_aligned, size_t bytes) {
  return operator new(bytes, kCacheLines);
}

WRAP("24cache_aligned_deallocateEPv", void, deallocate_aligned, void* block) {
  operator delete(block, kCacheLines);
}
