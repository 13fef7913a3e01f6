#pragma once

#include <array>
#include <atomic>
#include <cstdint>

// Where a process's CPU time goes. Code says what it is doing, which costs two stores, and the
// kernel interrupts each thread after every few milliseconds of its CPU time to take a look. So no
// clock is read for a ray, and a thread that sleeps is never woken.
namespace ferry {

enum class Activity : uint8_t {
  kOther,
  kTracing,     // Casting rays.
  kShading,     // Cameras, materials and lights.
  kTextures,    // Looking texels up, and filtering them.
  kPaging,      // Asking for texture pages, serving them and taking them in.
  kForwarding,  // Packing, queueing and unpacking rays.
  kNetwork,     // Sockets, and whatever else the loop does.
  kFilm,        // Adding results up, and keeping tiles.
  kLoading,     // Reading and copying regions, and making shots ready.
};
inline constexpr size_t kActivityCount = 9;
using ActivitySeconds = std::array<double, kActivityCount>;

// While it lives, its thread's time is charged to the activity, unless an inner one says otherwise.
class ScopedActivity {
 public:
  explicit ScopedActivity(Activity activity) : outer_(current()) { set(activity); }
  ~ScopedActivity() { set(outer_); }
  ScopedActivity(const ScopedActivity&) = delete;
  ScopedActivity& operator=(const ScopedActivity&) = delete;

  static Activity current() { return current_.load(std::memory_order_relaxed); }

 private:
  static void set(Activity activity) { current_.store(activity, std::memory_order_relaxed); }

  static inline thread_local constinit std::atomic<Activity> current_ = Activity::kOther;
  Activity outer_;
};

// From now until the calling thread ends. Calling it again costs next to nothing.
void sample_this_thread();

// The CPU time of all the sampled threads so far, short by a few milliseconds for each.
ActivitySeconds sampled_seconds();

}  // namespace ferry
