#pragma once

#include "coordinator/board/job_board.h"
#include "coordinator/sequences/frame_digests.h"
#include "coordinator/sequences/reel.h"
#include "coordinator/sequences/spent_scenes.h"

namespace ferry {

class Sequence;

// What every sequence of one leader is given.
struct SequenceContext {
  // Ends a frame's job, and has it forgotten as soon as it may be.
  void discard(uint32_t job) {
    discarded.insert(job);
    on_news();
  }

  LeaderContext& leader;
  BlobDirectory& directory;
  SceneLibrary& library;
  JobBoard& board;
  const Runtime::Task on_news;  // Has the sequences reviewed without waiting for a tick.
  const std::map<uint32_t, Sequence>& sequences;
  std::set<uint32_t> discarded;
  SpentScenes spent_scenes{library};
};

// What etcd has of a sequence: its record, its frames' digests, and the reels of the frames that it
// may yet need. A reel keeps its scene, shot and images on the farm. Clients are shown only what
// has committed.
class RecordedSequence {
 public:
  static constexpr const char* kPrefix = "sequences/";
  static constexpr const char* kReelPrefix = "reels/";
  static std::string record_key(uint32_t number) {
    return fmt::format("{}{:010}", kPrefix, number);
  }

  uint32_t number() const { return intended_.number(); }
  // Its number is zero until the first write has committed.
  const pb::SequenceRecord& record() const { return record_; }
  // With the changes that have yet to commit.
  const pb::SequenceRecord& intended() const { return intended_; }
  bool has_ended() const { return record_.ending() != pb::JobRecord::NONE; }
  bool is_ending() const { return intended_.ending() != pb::JobRecord::NONE; }
  // For how much longer a sequence that has ended must be kept.
  Duration kept_for() const;
  // By the place of their first frames.
  const std::map<uint32_t, pb::ReelRecord>& reels() const { return reels_; }
  // Null if that has been dropped, or its record was lost.
  const pb::ReelRecord* reel_with(uint32_t place) const;
  bool is_done_with(const pb::ReelRecord& reel) const;
  FrameDigests& digests() { return digests_; }
  const FrameDigests& digests() const { return digests_; }

  // Takes a reel that etcd has. Throws BadInput if it is malformed, or the farm lacks its scene.
  void load(pb::ReelRecord reel);
  // Takes the frames that come next, and starts to write them. They count once the record has been
  // saved.
  void add(pb::ReelRecord reel);
  // Pauses, resumes or reprioritises it. Throws Conflict if the change's version is stale.
  void change(const pb::JobChange& change);
  // Does nothing if it is ending already.
  void end(pb::JobRecord::Ending ending, const std::string& failure = "");
  // From now on it keeps no reel that is finished, and so cannot be refined.
  void spend();
  // Spends a sequence that has ended, and lets go of that scene at once.
  void give_up_scene(const std::string& id);
  void save(
      Election::Writes writes = {}, Runtime::Task on_commit = [] {});
  // Writes again the reel that begins at that place, if it is still kept, and its frames' digests.
  void restate_reel(uint32_t first);

 protected:
  RecordedSequence(SequenceContext& context, const pb::SequenceRecord& record, bool is_recorded);

  void intend_ending(pb::JobRecord::Ending ending);
  // Drops the reels that it no longer needs, and frees the scenes that were pushed for them.
  void drop_reels();

  SequenceContext& context_;
  pb::SequenceRecord intended_;
  Lifetime lifetime_;

 private:
  bool was_pushed_for_it(const pb::ReelRecord& reel) const;
  void drop(const pb::ReelRecord& reel);

  pb::SequenceRecord record_;
  std::map<uint32_t, pb::ReelRecord> reels_;
  FrameDigests digests_;
  Instant ended_since_;
};

}  // namespace ferry
