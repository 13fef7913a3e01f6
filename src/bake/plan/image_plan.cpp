#include "bake/plan/image_plan.h"

#include <numeric>

#include "base/formats.h"
#include "base/sections.h"

namespace ferry {
namespace {

struct ImageSummary {
  BlobId digest;
  TextureShape shape;
  float mean;
};

// Near enough for dealing the task to a worker.
TextureShape guessed_shape(const ImageSource& source) {
  const double side = std::ceil(std::sqrt(static_cast<double>(source.most_texels())));
  const auto clamped = static_cast<uint32_t>(clamp<double>(side, 1, kMaxTextureSide));
  return {clamped, clamped};
}

}  // namespace

ImagePlan::ImagePlan(ImageBaker& images, const BakeOptions& options, BakeBudget& budget,
                     Readers& readers, std::vector<BakeTask>& tasks)
    : images_(images),
      budget_(budget),
      readers_(readers),
      tasks_(tasks),
      chunk_bytes_(std::bit_floor(
          clamp<uint64_t>(options.memory / 512, kMaxChunkBytes / 4, kMaxChunkBytes))),
      keys_(images.keys()) {
  FERRY_ASSERT(tasks.empty());
  std::vector<SharedFile> files;
  for (const AssetKey key : keys_) {
    const ImageSource& source = images.source(key);
    const bool is_mask = images.kind(key) == AssetKind::kMask;
    tasks.push_back({.kind = is_mask ? BakeTask::Kind::kMask : BakeTask::Kind::kTexture,
                     .shape = guessed_shape(source)});
    const Stamp& stamp = source.load.stamp();
    summary_keys_.push_back(stamp ? BlobId{key, options.trusted(stamp)} : BlobId{});
    files.push_back({source.most_texels(), source.name, key});
  }
  shares_ = deal_files(files, readers.count());
}

uint64_t ImagePlan::hash() const { return hash_bytes(bytes_of(summary_keys_)); }

size_t ImagePlan::file_count() const {
  return keys_.size() - std::ranges::count(summary_keys_, BlobId{});
}

void ImagePlan::load(std::span<const size_t> tasks,
                     const std::function<void(size_t, const TexelImage&)>& visit) {
  std::vector<AssetKey> keys;
  for (const size_t task : tasks) keys.push_back(keys_[task]);
  images_.load(keys, budget_, [&](size_t place, AssetKind, const TexelImage& image) {
    BakeTask& task = tasks_[tasks[place]];
    if (has_stamp(tasks[place])) ++files_read_;
    // If it is known, the worker checks it, and so notices a file that has changed since.
    if (task.is_unread()) {
      task.digest = BlobId::of(bytes_of(image.texels));
      task.shape = shape_of(image);
    }
    visit(tasks[place], image);
  });
}

Bytes ImagePlan::summary_of(size_t task) const {
  SectionWriter writer(kImageSummaryTag);
  writer.add_one(
      ImageSummary{tasks_[task].digest, tasks_[task].shape, images_.mean_of(keys_[task])});
  return std::move(writer).finish();
}

void ImagePlan::take_summary(size_t task, const Bytes& summary) {
  const auto [digest, shape, mean] =
      SectionReader(summary, kImageSummaryTag, "an image's summary").next_one<ImageSummary>();
  tasks_[task].digest = digest;
  tasks_[task].shape = shape;
  images_.set_mean(keys_[task], mean);
}

void ImagePlan::read_ahead(std::span<const AssetKey> needed) {
  std::vector<size_t> unstamped;
  std::vector<size_t> shared;
  SummaryStep step{hash_text("images")};
  for (size_t task = 0; task < keys_.size(); ++task) {
    if (!has_stamp(task)) {
      unstamped.push_back(task);
    } else if (std::ranges::binary_search(needed, keys_[task])) {
      shared.push_back(task);
      step.keys.push_back(summary_keys_[task]);
      step.shares.push_back(shares_[task]);
    }
  }
  load(unstamped, [](size_t, const TexelImage&) {});
  step.read = [&](std::span<const size_t> places) {
    std::vector<size_t> tasks;
    for (const size_t place : places) tasks.push_back(shared[place]);
    load(tasks, [](size_t, const TexelImage&) {});
    std::vector<Bytes> summaries;
    for (const size_t task : tasks) summaries.push_back(summary_of(task));
    return summaries;
  };
  if (!shared.empty()) {
    for (size_t place = 0; const Bytes& summary : summarize(readers_, step))
      take_summary(shared[place++], summary);
  }
}

void ImagePlan::learn(std::optional<uint32_t> share) {
  std::vector<size_t> unread;
  std::vector<BlobId> keys;
  for (size_t task = 0; task < keys_.size(); ++task) {
    if (!tasks_[task].is_unread() || shares_[task] != share.value_or(shares_[task])) continue;
    unread.push_back(task);
    keys.push_back(summary_keys_[task]);
  }
  const std::vector<Bytes> summaries = readers_.look_up(keys);
  for (size_t place = 0; place < unread.size(); ++place) {
    if (!summaries[place].empty()) take_summary(unread[place], summaries[place]);
  }
}

void ImagePlan::send(uint32_t share, std::span<const size_t> wanted,
                     const TaskPlan::IsNeeded& is_needed, const TaskPlan::TakeChunk& take,
                     const TaskPlan::TaskSent& sent) {
  const auto publish = [&](size_t task) {
    if (has_stamp(task)) readers_.store({{{summary_keys_[task], summary_of(task)}}});
  };
  learn(share);
  std::vector<size_t> to_load;
  std::vector<bool> was_unread(keys_.size());
  for (const size_t task : wanted) {
    if (task >= keys_.size() || shares_[task] != share) continue;
    was_unread[task] = tasks_[task].is_unread();
    if (was_unread[task] || is_needed(task)) {
      to_load.push_back(task);
    } else {
      publish(task);  // Whoever wants it cannot have seen its summary.
    }
  }
  // The largest come first, so that none is left to be decoded alone at the end.
  std::ranges::stable_sort(to_load, {}, [&](size_t task) { return ~tasks_[task].weight(); });
  load(to_load, [&](size_t task, const TexelImage& image) {
    publish(task);
    if (was_unread[task] && !is_needed(task)) return;
    for (ByteView rest = bytes_of(image.texels); !rest.empty();) {
      const ByteView chunk = rest.first(min(rest.size(), chunk_bytes_));
      take(task, {chunk.begin(), chunk.end()});
      rest = rest.subspan(chunk.size());
    }
    sent(task);
  });
}

}  // namespace ferry
