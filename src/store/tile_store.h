#pragma once

#include <deque>
#include <map>
#include <set>

#include "runtime/runtime.h"
#include "store/disk.h"
#include "store/tile_state.h"

namespace ferry {

// The tile states on a worker's disk. It uses group commit: states that arrive while one file is
// being synced go into the next file together. A state that was dropped may come back after a
// restart, which does no harm. Files that are a third dead are compacted, so the files take at most
// one and a half times the size of the states, and a megabyte. Use it only on the loop.
class TileStore {
 public:
  using State = std::shared_ptr<const Bytes>;

  // Blocks, to read what the disk has. `on_change` is called for a job whose synced states change.
  TileStore(Runtime& runtime, Disk& disk, std::function<void(uint64_t job)> on_change);

  // The state must have passed its check. It can be read at once, but counts as kept only when
  // `synced` lists it. If the disk refuses it, it is forgotten.
  void put(const TileStateName& name, State state);
  // `on_put` is called for each new state, without waiting for the disk.
  void watch(std::function<void(const TileStateName&)> on_put) { on_put_ = std::move(on_put); }
  // Answers with nothing if the state is not here, or is damaged, and then forgets it.
  void get(const TileStateName& name, std::function<void(State)> done);

  bool has(const TileStateName& name) const { return entries_.contains(name); }
  // Zero if the state is not here.
  uint64_t size_of(const TileStateName& name) const;
  bool has_job(uint64_t job) const {
    const auto first = entries_.lower_bound({job});
    return first != entries_.end() && first->first.job == job;
  }
  // The highest count that the store has for the tile, or zero.
  uint32_t highest(uint64_t job, uint32_t tile) const;
  uint32_t highest_synced(uint64_t job, uint32_t tile) const;
  std::vector<TileStateName> synced(uint64_t job) const;
  std::vector<uint64_t> jobs() const;

  void drop_below(const TileStateName& name);
  void drop_job(uint64_t job);
  // Starts to verify every state, one each `gap`, unless that is already under way as fast. The
  // store also does this by itself, quickly, after a restart or any damage. Such a round that is
  // under way is followed by another.
  void scrub(Duration gap);
  // Retries the files that the disk failed to read, and restores their states. It also retries a
  // compaction that the disk refused.
  void reread();

  // The size of its files.
  uint64_t bytes() const { return bytes_; }
  uint64_t unsynced_bytes() const { return unsynced_bytes_; }
  // Whether it may have states that it cannot list.
  bool has_unreadable_files() const { return !unreadable_.empty(); }
  uint64_t write_failures() const { return write_failures_; }
  // How many states it has found damaged or unreadable.
  uint64_t losses() const { return losses_; }

 private:
  struct Entry {
    State unsynced;
    uint64_t file = 0;
    uint32_t offset = 0;
    uint32_t bytes = 0;
  };
  using Entries = std::map<TileStateName, Entry>;
  struct FileUse {
    uint64_t bytes = 0;
    uint64_t live_bytes = 0;  // Of its states, with their rows.
    uint32_t uses = 1;        // One for each state, and one while it is being listed or unreadable.
  };
  struct Write {
    TileStateName name;
    State state;
    uint64_t moved_from = 0;  // The file that has it now, or zero for a new state.
  };
  using Batch = std::vector<Write>;

  // Blocks. Nothing if the state is damaged; throws Failure if the disk cannot say.
  static State read(const Disk& disk, const TileStateName& name, const Entry& entry);
  // These block too. The first throws BadInput if the file's head is damaged.
  static Entries read_rows(const Disk& disk, uint64_t file, uint64_t bytes);
  static Entries read_intact(const Disk& disk, uint64_t file);
  void recover(uint64_t file, uint64_t bytes);
  void write_next();
  void write(const Batch& batch);
  void finish_write(uint64_t file, const Batch& batch, bool succeeded);
  void drop(Entries::iterator first, Entries::iterator last);
  void add_file(uint64_t file, uint64_t bytes);
  // These count a state, or with no bytes any other use of the file. It goes with its last use.
  void use(uint64_t file, uint64_t state_bytes = 0);
  void release(uint64_t file, uint64_t state_bytes = 0);
  std::set<uint64_t> files_to_compact() const;
  void compact();
  void scrub_after(const TileStateName& name, uint64_t round);

  Runtime& runtime_;
  Disk& disk_;
  std::function<void(uint64_t)> on_change_;
  std::function<void(const TileStateName&)> on_put_ = [](const TileStateName&) {};
  Entries entries_;
  std::map<uint64_t, FileUse> files_;
  std::set<uint64_t> unreadable_;
  std::set<uint64_t> sparse_;
  std::deque<Write> waiting_;
  Batch moving_;  // The states that a compaction has read, and that wait to be written.
  enum class Compaction : uint8_t { kIdle, kUnderWay, kRefused } compaction_ = Compaction::kIdle;
  bool writing_ = false;
  std::optional<Duration> scrub_gap_;  // While a round of scrubbing is under way.
  uint64_t scrub_round_ = 0;
  bool owes_a_round_ = false;  // Damage has been found since this round began.
  size_t rereading_ = 0;
  uint64_t bytes_ = 0;
  uint64_t unsynced_bytes_ = 0;
  uint64_t write_failures_ = 0;
  uint64_t losses_ = 0;
};

}  // namespace ferry
