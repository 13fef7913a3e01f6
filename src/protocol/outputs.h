#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/frame_pattern.h"
#include "base/hash.h"
#include "base/units.h"
#include "protocol/sequence.pb.h"
#include "render/image/image.h"
#include "runtime/runtime.h"
#include "shading/shot/shot.h"

namespace ferry {

inline constexpr const char* kNoOutputs =
    "this farm writes no files; its operator can name a folder or a bucket with --outputs";

// A coordinator holds no more than this of one image, to make a PNG or to compress an EXR.
inline constexpr uint64_t kMostBytesToFinish = 512 * kMegabyte;
uint64_t bytes_to_finish(const Shot& shot, const std::optional<pb::Denoising>& denoising);
// The header of a frame's flat file, without the attributes of its scene.
Image header_of_frame(const Shot& shot, const std::optional<pb::Denoising>& denoising);
// Throws BadInput if a coordinator could not make the order's file of such a frame.
void check_file_can_be_made(const Shot& shot, const pb::SequenceOrder& order);
// Nothing unless the order asks for its frames to be denoised.
std::optional<pb::Denoising> denoising_of(const pb::SequenceOrder& order);

// Returns the order's frames. Throws BadInput unless its pattern gives each of them an image's
// name of its own, which is relative, and has no "..".
std::vector<int> check_sequence_order(const pb::SequenceOrder& order);
// Throws BadInput if the path is too long, or some share or bucket might take it for one elsewhere.
// It is apart from `check_sequence_order`, since sequences that release 0.3.0 recorded need not
// pass it.
void check_is_plain_path(const std::string& path);
// The path of that frame's file, with no "." or empty part. The order must have been checked.
std::string output_path(const pb::SequenceOrder& order, int frame);
// Paths that differ only in the case of ASCII letters are one file on some shares.
std::string without_case(std::string path);

// No server takes a signed request that is older than this.
inline constexpr Duration kLifeOfARequest = 15min;

// The farm's own hidden files in the outputs begin with this.
inline constexpr const char* kDraftsPrefix = ".ferry-";

// The paths of a pattern, as `output_path` gives them, and the way back from a path to its frame.
// No search goes through the frames. Lists of frames are sorted.
class OutputPaths {
 public:
  explicit OutputPaths(const std::string& pattern);

  std::string at(int frame) const { return pattern_.at(frame); }
  // These two take a path `without_case`. The first is quick, and errs only by saying yes.
  bool may_have(std::string_view path) const;
  std::optional<uint32_t> place_of(std::string_view path, std::span<const int> frames) const;
  // Returns a path that both have, letter for letter, or an empty string.
  std::string shared_with(std::span<const int> frames, const OutputPaths& other,
                          std::span<const int> other_frames) const;

 private:
  FramePattern pattern_;
  std::string head_;  // What comes before the first number, and after the last, without case.
  std::string tail_;
};

// A sequence's place among all that write to some outputs. Each file has its writer's, so the order
// outlasts any farm's records. See journal/one-last-writer.md.
struct WriterRank {
  // It is false wherever that is in doubt, since a sequence leaves a later one's file alone. After
  // a restore the clocks may be wrong, and the count may have been taken in a copy of the store. So
  // both must agree.
  bool is_after(const WriterRank& other) const {
    return farm == other.farm && restores >= other.restores && number > other.number;
  }

  uint64_t farm = 0;
  uint32_t restores = 0;  // How often the farm had been restored at the submit.
  // It is above that of every sequence that the farm knew of, and at least the time of day.
  uint64_t number = 0;
};

// The folders and buckets in which a farm puts finished frames. Every method is called on the
// coordinator's loop, and calls `done` there once. That may take as long as the outputs hang.
class Outputs {
 public:
  // The sequence on whose behalf a call is made.
  struct Writer {
    std::string location;  // Of the farm's outputs, as `normal_store_location` gives it.
    std::string artist;
    bool replaces_only_own_files = false;
    WriterRank rank;
  };
  struct Target {
    Writer writer;
    std::string path;
    BlobId recipe;  // A hash of all that the file's pixels depend on.
    std::optional<pb::Denoising> denoising;
    std::string bare_shot;  // It says whether a deep file goes beside this one.
    // The rank of the latest sequence that ended without writing the path, as it was to. A request
    // of that sequence may still arrive, or a backup bring it back. So a file from before that rank
    // is given the writer's own, even if its image stays.
    uint64_t abandoned = 0;
    // For how much longer an earlier leader's request to write the path may arrive.
    Duration doubted_for{};
  };
  struct Answer {
    // The file is that very image, whole, and on the disk. Or else it is a later sequence's.
    bool is_there = false;
    std::string trouble;      // For people. It is empty if the outputs answered as they should.
    bool is_refused = false;  // The trouble is that the writer may not write that file.
  };
  using Done = std::function<void(Answer)>;

  virtual ~Outputs() = default;

  // Whether it can denoise without any worker.
  virtual bool can_denoise() const = 0;
  // The trouble is a link, a folder or a file that is in the way of one of the order's paths.
  // Outputs that are full or away have none. It looks at as many paths as it can in `time`.
  // Of `first`, only the writer and the shot count.
  virtual void inspect(Target first, pb::SequenceOrder order, Duration time, Done done) = 0;
  virtual void look_for(Target target, Done done) = 0;
  // Makes one attempt to write the image of a job that is done. The file is replaced whole or not
  // at all, and only if this coordinator still leads and has the job, and no later sequence has
  // written the file.
  virtual void write(uint32_t job, Target target, Done done) = 0;
};

}  // namespace ferry
