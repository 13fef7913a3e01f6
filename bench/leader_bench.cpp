// What the leader's loop costs on a full-size farm: real coordinators, scripted workers, simulated
// time and real CPU time. bench/README.md has the figures.

#include <fmt/format.h>
#include <malloc.h>

#include "simulator/scripted/scripted_farm.h"

namespace ferry::simulator {
namespace {

constexpr Duration kLongestCallback = 50ms;
constexpr uint64_t kMostMemory = kGigabyte;
// The studio's harbor then has about 400,000 blobs.
constexpr uint32_t kTexturesPerRegion = 11;
// A 4K frame of 256 samples every ten seconds.
constexpr double kUnitsPerSecond = 10'000;

uint64_t heap_bytes() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd;
}

class Benchmark {
 public:
  explicit Benchmark(uint32_t workers) : farm_(workers) {
    fmt::print("{:<26}{:>9}{:>13}{:>10}{:>10}{:>10}{:>12}\n", "", "seconds", "longest, ms",
               "of a core", "MB sent", "MB heard", "MB of etcd");
  }

  bool run(uint32_t finished, uint32_t running) {
    measure("generating the harbor", [&] {
      farm_.generate_harbor("harbor", 1500 * kGigabyte, 2'000'000'000, kTexturesPerRegion);
    });
    farm_.add_finished_jobs(finished, {});
    measure("a start", [&] { watch_for(20s); });
    measure("an idle farm", [&] { watch_for(5s); });
    farm_.set_units_per_second(kUnitsPerSecond);
    measure("running frames", [&] {
      farm_.submit(running, {});
      watch_for(8s);
    });
    measure("a death", [&] {
      farm_.power_off_worker(7);
      watch_for(8s);
    });
    measure("a join", [&] {
      farm_.add_worker();
      watch_for(8s);
    });
    measure("an election", [&] {
      power_off_leader();
      watch_for(20s);
    });
    measure("the rest of the repairs", [&] {
      for (int round = 0; round < 20 && farm_.count_images_short_of_copies() > 0; ++round)
        watch_for(20s);
    });
    const size_t unrepaired = farm_.count_images_short_of_copies();
    power_off_leader();
    fmt::print("longest callback {:.1f} ms, the leader's heap {} MB, {} images short of copies\n",
               1e3 * seconds(longest_), memory_ / kMegabyte, unrepaired);
    return longest_ <= kLongestCallback && memory_ <= kMostMemory && unrepaired == 0;
  }

 private:
  // Somebody asks for the farm's status every second.
  void watch_for(Duration duration) {
    for (const Time end = farm_.now() + duration; farm_.now() < end; farm_.run_for(1s))
      farm_.status();
  }

  // The leader's memory is what its end frees.
  void power_off_leader() {
    const uint64_t before = heap_bytes();
    farm_.power_off_leader();
    memory_ = max(memory_, before - min(before, heap_bytes()));
  }

  void measure(const char* name, const std::function<void()>& phase) {
    farm_.take_cost();
    const Time start = farm_.now();
    phase();
    const LoopCost cost = farm_.take_cost();
    const double length = max(seconds(farm_.now() - start), 1e-3);
    const auto megabytes = [](uint64_t bytes) { return static_cast<double>(bytes) / kMegabyte; };
    fmt::print("{:<26}{:>9.0f}{:>13.1f}{:>10.3f}{:>10.1f}{:>10.1f}{:>12.1f}\n", name, length,
               1e3 * seconds(cost.longest_callback), seconds(cost.busy) / length,
               megabytes(cost.bytes_sent), megabytes(cost.bytes_received),
               megabytes(cost.etcd_bytes_read + cost.etcd_bytes_written));
    std::fflush(stdout);
    longest_ = std::max(longest_, cost.longest_callback);
  }

  ScriptedFarm farm_;
  Duration longest_{};
  uint64_t memory_ = 0;
};

}  // namespace
}  // namespace ferry::simulator

// leader_bench [WORKERS [FINISHED_JOBS [RUNNING_FRAMES]]]
int main(int argc, char** argv) {
  const auto argument = [&](int place, uint32_t usual) {
    return place < argc ? static_cast<uint32_t>(std::stoul(argv[place])) : usual;
  };
  ferry::simulator::Benchmark benchmark(argument(1, 1000));
  return benchmark.run(argument(2, 2000), argument(3, 16)) ? 0 : 1;
}
