#pragma once

#include "coordinator/sequences/recorded_sequence.h"
#include "protocol/outputs.h"

namespace ferry {

// One sequence, at the leader. It has a few frames in hand at a time. Each is looked for in the
// outputs, traced as an ordinary job if it is not there, and written. Its job is forgotten as soon
// as etcd knows of the file. A step that fails is tried again for ever, and the status says why.
//
// Only the end of a frame is recorded. A new leader finds the frames' jobs on the board, and takes
// every frame that was in hand through all the steps again.
class Sequence : public RecordedSequence {
 public:
  // What all the sequences of one artist may still take in this review.
  struct Allowance {
    explicit Allowance(const JobLimits& limits) : extras(max(2U, limits.unfinished_jobs / 16)) {}

    // Enough for each frame to fill the last one's tail, and few enough to leave room for a draft.
    uint32_t jobs = 3;
    // Places in the queue beyond the one that each sequence has. Frames that are paused, or cannot
    // be traced, take these too.
    uint32_t extras;
    // The last in line of the sequences that have a frame which has hardly begun.
    Sequence* last = nullptr;
    uint32_t writes = 2;
  };

  // Throws BadInput if the record is malformed.
  Sequence(SequenceContext& context, const pb::SequenceRecord& record, bool is_recorded);

  uint32_t total() const { return total_; }
  bool is_acknowledged() const { return intended_.sent() == total_; }
  // Whether a review would do nothing, ever again.
  bool is_at_rest() const { return has_ended() && in_hand_.empty() && reels().empty(); }
  // Whether it has a frame for that path, which is `without_case`, and has not written it.
  bool has_yet_to_write(const std::string& path) const;
  // Returns a flat or a deep path that both may write, or an empty string. This sequence must be
  // unfinished.
  std::string file_shared_with(const std::string& pattern, std::span<const int> frames) const;
  // Whether the two have a file in common. Both must be unfinished.
  bool shares_a_file_with(const Sequence& other) const;
  // Among the sequences of one farm, a later one has a higher number.
  WriterRank rank() const;

  // Takes over a job that an earlier leader made. Returns false if it has no use for the job.
  bool adopt(const pb::JobRecord& job);
  bool has_job(uint32_t job) const;
  void hear_its_client() { last_heard_ = context_.leader.runtime.now(); }
  bool has_frames_to_finish() const { return count_finished() < intended_.sent(); }
  // Widens its room for frames that were admitted.
  void add_sizes(const pb::FrameSizes& sizes);
  // Tells the job board what room it has, and what work.
  void keep_room();
  // How many of its frames have a job that is unfinished, or are about to.
  uint32_t count_queued() const;
  // These take what is under way out of the allowance. Call them for all of an artist's sequences,
  // in the order of their submits, before any review.
  void count_jobs(Allowance& allowance);
  void count_writes(Allowance& allowance) const;
  // `earlier` are the unfinished sequences that were submitted before this one.
  void review(Allowance& allowance, std::span<const Sequence* const> earlier);

  // These are in sequence_info.cpp.
  pb::JobInfo info(bool in_detail) const;
  // It changes with each frame that is finished, and with the state.
  uint32_t etag() const;

 private:
  enum class Step { kRead, kLookFor, kEnter, kAwait, kWrite, kRecord };
  struct Frame {
    Step step = Step::kRead;
    JobWithShot order;  // From the step kLookFor until its job is on the board.
    uint32_t job = 0;
    bool has_failed_once = false;
    std::optional<Instant> busy_since;  // While a step's callback is awaited.
    std::string trouble;                // Of the last step, if that failed.
    uint32_t failures = 0;
    Instant next_try;
  };

  bool has_finished(uint32_t place) const;
  const Job* job_of(const Frame& frame) const;
  bool is_traced(const Frame& frame) const;
  void take_frames(uint32_t wanted, std::span<const Sequence* const> earlier);
  bool has_hardly_begun(const Frame& frame) const;
  bool outranks_the_last(const Allowance& allowance) const;
  bool take_a_place(Allowance& allowance);
  void give_up_a_place();
  void follow_job(Frame& frame, Allowance& allowance);
  void try_to_enter(uint32_t place, Frame& frame, Allowance& allowance);
  void take_step(uint32_t place, Frame& frame, Allowance& allowance);
  // Marks the frame as busy, and returns a callback that runs `then` if it is still in hand.
  template <typename Then>
  auto resuming(uint32_t place, Then then);
  void go_on(Frame& frame, Step step);
  void try_later(Frame& frame, const std::string& trouble);
  void await_room(Frame& frame);
  void start_again(Frame& frame);
  void read(uint32_t place);
  void enter(uint32_t place, const Frame& frame);
  void await(uint32_t place, Frame& frame);
  void fail(uint32_t place, const std::string& why, bool is_bad_input);
  void finish(uint32_t place);

  // These are in sequence_files.cpp.
  std::string path_of(uint32_t place) const;
  std::string why_it_may_not_write(uint32_t place, std::span<const Sequence* const> earlier) const;
  Outputs::Target target_of(uint32_t place, const pb::JobRecord& job, uint64_t kernel) const;
  std::optional<uint32_t> place_of(const std::string& path) const;
  bool was_in_hand_at_the_election(const std::string& path) const;
  void note_earlier_writers(Outputs::Target& target) const;
  bool may_use_the_outputs(Frame& frame);
  void hear_trouble(uint32_t place, Frame& frame, const Outputs::Answer& answer);
  void look_for(uint32_t place, const Frame& frame);
  void write(uint32_t place, const Frame& frame);

  uint32_t count_finished() const;
  void describe_state(pb::JobInfo& info) const;
  void draw_strip(pb::SequenceInfo& info) const;

  std::vector<int> frames_;  // Their numbers, by place. It is emptied once the sequence has ended.
  const OutputPaths paths_{intended_.order().write()};
  const Instant made_at_ = context_.leader.runtime.now();
  uint32_t total_;
  std::vector<uint32_t> inherited_;  // The frames that the last leader may have had in hand.
  uint32_t begun_;                   // The frames before this one are finished, or in hand.
  std::map<uint32_t, Frame> in_hand_;
  std::string holdup_;  // Why it takes no further frame, if it has the room for one.
  Instant last_heard_;
  // For the estimate: since when it has been running under this leader, and what it has traced.
  std::optional<Instant> paced_since_;
  Instant last_traced_;
  uint32_t traced_ = 0;
};

template <typename Then>
auto Sequence::resuming(uint32_t place, Then then) {
  in_hand_.at(place).busy_since = context_.leader.runtime.now();
  return lifetime_.guard([this, place, then = std::move(then)](auto result) {
    if (is_ending()) return;
    Frame& frame = in_hand_.at(place);
    frame.busy_since.reset();
    then(frame, std::move(result));
  });
}

}  // namespace ferry
