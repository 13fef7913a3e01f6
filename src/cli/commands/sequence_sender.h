#pragma once

#include "cli/commands/order_options.h"
#include "cli/options/shot_options.h"

namespace ferry {

// The options --write and --keep-scenes.
struct SequenceOptions {
  // This object must outlive the parsing of the command line.
  void add_to(CLI::App& command);

  std::optional<std::string> write;
  // With this, the sequence of an animated source can be refined. It is off because each frame's
  // scene then takes room for an hour. Turn it on for a draft that is likely to be approved. See
  // journal/sequences.md.
  bool keeps_scenes = false;
};

// Sends the frames of a sequence for each pass to the farm, which traces the first while the later
// ones are read. The sequences go in step, so that one reading of a frame serves them all.
// Passes for which the farm has no room beside the others go afterwards, with a second reading.
//
// A command that repeats a request key reads and sends every frame again, from the first. The farm
// compares each with the one that it has, so no sequence has frames of two versions.
class SequenceSender {
 public:
  // One frame's scene and shot, as a job would be submitted.
  struct Frame {
    pb::SubmitRequest request;
    ShotFileCache::Blobs images;
  };
  struct Source {
    // It pushes the frame's scene if that is not the last one.
    std::function<Frame(size_t pass, int frame)> read;
    // Whether the later frame has the scene of the one that was read last.
    std::function<bool(int frame)> has_the_same_scene;
    // Has the next reading push its scene again. Returns false if it is not this client's to push.
    std::function<bool()> forget;
  };

  // Throws BadInput if the frames, a path or the other options do not make sequences.
  SequenceSender(const SequenceOptions& options, const FramesOption& frames,
                 const OrderOptions& order, const Passes& passes);

  // Returns the sequences' numbers once all are acknowledged. Meanwhile it waits for the room that
  // their own frames will free.
  std::vector<uint32_t> send(FarmClient& farm, const Source& source);

 private:
  struct Sequence {
    uint32_t sent() const { return info.sequence().sent(); }
    uint32_t finished() const { return info.sequence().written() + info.sequence().failed(); }
    // Whether it was cancelled, or failed, before it had all its frames.
    bool was_cut_short() const {
      return info.state() > pb::JobInfo::DONE && sent() < info.sequence().total();
    }

    std::string request_key;
    pb::SequenceOrder terms;
    pb::JobInfo info;
    uint32_t next = 0;  // The place of the first frame that this command has yet to send.
    bool was_acknowledged_before = false;  // To another command with this key.
    bool is_put_off = false;               // Until those that have begun have all their frames.
  };

  size_t furthest_behind() const;
  int next_frame() const { return frames_[sequences_[furthest_behind()].next]; }
  bool has_begun() const { return sequences_.front().next > 0; }
  void check_later_passes(FarmClient& farm, const Source& source) const;
  pb::SubmitRequest request_for(const Frame& frame, size_t pass) const;
  void cancel_all(FarmClient& farm) const;
  void send_some(FarmClient& farm, const Source& source, size_t pass);
  void send_all(FarmClient& farm, const Source& source);
  bool put_off_later_passes();
  bool await_room(FarmClient& farm, const std::string& refusal);

  const OrderOptions& order_;
  std::vector<int> frames_;
  std::vector<Sequence> sequences_;  // One for each pass.
  bool has_waited_ = false;
  bool has_nothing_to_wait_for_ = false;
};

}  // namespace ferry
