#pragma once

#include "coordinator/sequences/sequence.h"

namespace ferry {

// Holds every sequence that the farm remembers, admits their frames, and shares each artist's few
// places among that artist's sequences. A sequence is admitted as one job, whose room
// it keeps (board/sequence_rooms.h). Its frames are ordinary jobs, so the scheduler treats it as an
// artist who keeps three jobs in the queue.
//
// A sequence that has ended is kept as long as an image is, and then until half of the farm's
// limit on jobs is taken by sequences.
class SequenceBoard {
 public:
  SequenceBoard(LeaderContext& context, const Membership& membership, BlobDirectory& directory,
                SceneLibrary& library, JobBoard& board, const Election::Entries& entries,
                Runtime::Task on_news);

  // Call it once the job board is loaded.
  void adopt_jobs();
  void review();

  // Null unless that is the number of a sequence.
  Sequence* find(uint32_t number);
  const std::map<uint32_t, Sequence>& all() const { return sequences_; }
  // Finds the sequence that has the request's key, or returns null. Throws BadInput if that
  // sequence is another order. It does not compare the frames.
  Sequence* twin_of(const pb::SubmitRequest& request);
  // Call it for a request that brings frames which its twin has. Its scene has served its purpose.
  void note_repeat(const pb::SubmitRequest& request, const Sequence& twin);

  // Throws BadInput if one of the reel's frames could never be traced or written.
  void check_size(const pb::SubmitRequest& request, const NewReel& reel);
  // Throws NoRoom if the farm would refuse such a job now, or while the artist's frames take their
  // share of it.
  void check_room(const pb::SubmitRequest& request, const NewReel& reel);
  // Makes both checks. Then it adds the reel to the request's sequence, which it makes if need be,
  // and starts to write both to etcd.
  void add(const pb::SubmitRequest& request, const NewReel& reel,
           std::span<const uint64_t> digests);
  // Makes a sequence that writes the files of a finished one again, with more samples. The request
  // must have no twin.
  uint32_t refine(const pb::SubmitRequest& request);
  // Throws BadInput if the request may replace only its artist's files, and another artist's
  // sequence is to write one of the order's. It is in sequence_files.cpp, as is `give_rank`.
  void check_files_are_free(const pb::SubmitRequest& request, const pb::SequenceOrder& order) const;

 private:
  // For the frames of all the sequences that are kept, each of which has a digest of eight bytes.
  static constexpr uint32_t kMostKeptFrames = 4'000'000;

  void give_rank(pb::SequenceRecord& record);
  void load(const Election::Entries& entries);
  Sequence& make(pb::SequenceRecord record, Election::Writes& writes);
  void cancel_what_it_replaces(const Sequence& sequence);
  void forget_discarded_jobs();
  void expire();
  void spend_what_lacks_room();

  // These are in sequence_admission.cpp, as are the two checks above.
  void check_denoising(const pb::SequenceOrder& order, const pb::FrameSizes::Size& size) const;
  void check_room_for_a_record(const std::string& artist, size_t frames) const;
  void free_finished_frames(Sequence& sequence);
  std::vector<Sequence*> those_in_the_way(const std::string& artist, uint64_t etcd_bytes,
                                          const pb::ReelRecord* reel);
  void admit(const pb::SubmitRequest& request, const NewReel& reel);
  std::pair<pb::FrameSizes, std::vector<Sequence*>> admit_refinement(
      const pb::SubmitRequest& request, const Sequence& finished);

  const Membership& membership_;
  SequenceContext context_;
  std::map<uint32_t, Sequence> sequences_;
  std::vector<Sequence*> restless_;  // Those that are reviewed, in the order of their submits.
  Instant next_expiry_;
};

}  // namespace ferry
