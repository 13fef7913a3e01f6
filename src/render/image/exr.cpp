#include "render/image/exr.h"

#include <IexBaseExc.h>
#include <ImfChannelList.h>
#include <ImfIO.h>
#include <ImfInputFile.h>
#include <ImfInputPart.h>
#include <ImfMultiPartInputFile.h>
#include <ImfMultiPartOutputFile.h>
#include <ImfOutputFile.h>
#include <ImfOutputPart.h>
#include <ImfStdIO.h>
#include <ImfTileDescription.h>
#include <ImfVersion.h>
#include <ImfXdr.h>

#include <algorithm>
#include <climits>
#include <cstring>

#include "base/error.h"
#include "base/system/file.h"
#include "base/units.h"
#include "render/image/deep_exr.h"
#include "render/image/exr_header.h"
#include "render/image/half_float.h"

namespace ferry {
namespace {

constexpr uint32_t kRowsAtOnce = 64;
// The lossy coder works in halves, and its error would make the brightest of those infinite.
constexpr float kMostLossy = 32768;
constexpr uint64_t kBytesInABand = 16 * kMegabyte;

class MemoryOutput final : public Imf::OStream {
 public:
  explicit MemoryOutput(Bytes& bytes) : Imf::OStream("memory"), bytes_(bytes) {}

  void write(const char* data, int size) override {
    if (position_ + size > bytes_.size()) bytes_.resize(position_ + size);
    std::memcpy(bytes_.data() + position_, data, size);
    position_ += size;
  }
  uint64_t tellp() override { return position_; }
  void seekp(uint64_t position) override { position_ = position; }

 private:
  Bytes& bytes_;
  uint64_t position_ = 0;
};

// OpenEXR writes its table of offsets from a destructor, which swallows errors. So the first error
// is kept until that has run.
class FileOutput final : public Imf::OStream {
 public:
  explicit FileOutput(File& file) : Imf::OStream(file.path().c_str()), file_(file) {}

  void write(const char* data, int size) override {
    try {
      if (!error_) file_.write_at(position_, bytes_of(std::string_view(data, size)));
    } catch (const Error&) {
      error_ = std::current_exception();
    }
    position_ += size;
  }
  uint64_t tellp() override { return position_; }
  void seekp(uint64_t position) override { position_ = position; }

  void throw_any_error() const {
    if (error_) std::rethrow_exception(error_);
  }

 private:
  File& file_;
  uint64_t position_ = 0;
  std::exception_ptr error_;
};

// The rows that are compressed together.
uint32_t rows_in_a_chunk(const ExrSettings& form) {
  switch (form.compression) {
    case ExrCompression::kZip: return 16;
    case ExrCompression::kPiz:
    case ExrCompression::kDwaa: return 32;
    case ExrCompression::kDwab: return 256;
    default: return 1;
  }
}

// Each thread has buffers for two chunks, so there are no more than can be busy at once.
int writing_threads(const ExrSettings& form, int threads) {
  return min(threads, static_cast<int>(kRowsAtOnce / rows_in_a_chunk(form)));
}

// With no threads, OpenEXR has one chunk of each part at a time.
uint64_t least_bytes_of_part(const Image& image, const Imf::Header& part) {
  uint64_t channels = 0;
  for (auto channel = part.channels().begin(); channel != part.channels().end(); ++channel)
    ++channels;
  const uint64_t rows =
      part.compression() == Imf::ZIPS_COMPRESSION ? 1 : rows_in_a_chunk(image.exr);
  return (rows * 7 / 2 + kRowsAtOnce) * channels * sizeof(float) * image.window.width();
}

// Divides the file's parts, in their order, into groups that can each be compressed in that room.
std::vector<std::vector<Imf::Header>> groups_of_parts(const Image& image, uint64_t room) {
  std::vector<std::vector<Imf::Header>> groups;
  uint64_t taken = 0;
  for (const Imf::Header& part : exr_headers(image, image.exr)) {
    const uint64_t bytes = least_bytes_of_part(image, part);
    if (groups.empty() || taken + bytes > room) {
      groups.emplace_back();
      taken = 0;
    }
    groups.back().push_back(part);
    taken += bytes;
  }
  return groups;
}

// A file of scan lines, which takes the rows of all its parts together.
class ScanLines {
 public:
  // It has only `some_parts` of the image, unless that is empty.
  ScanLines(Imf::OStream& stream, const Image& header, const ExrSettings& form,
            int most_threads = INT_MAX, const std::vector<Imf::Header>& some_parts = {}) {
    start_exr_threads();
    most_threads = min(most_threads, Imf::globalThreadCount());
    if (has_deep_channels(header)) {
      deep_.emplace(stream, deep_exr_header(header), min(most_threads, kMostDeepThreads));
      return;
    }
    const std::vector<Imf::Header> headers =
        some_parts.empty() ? exr_headers(header, form) : some_parts;
    const int threads = writing_threads(form, most_threads);
    if (form.parts) {
      parts_.emplace(stream, headers.data(), static_cast<int>(headers.size()), false, threads);
    } else {
      whole_.emplace(stream, headers.front(), threads);
    }
  }

  // The next rows, which are all of that image's.
  void add(const Image& image) {
    if (deep_) return write_deep_rows(image, *deep_);
    for (PixelRect rows = image.window; rows.y0 < image.window.y1; rows.y0 = rows.y1) {
      rows.y1 = min(rows.y0 + kRowsAtOnce, image.window.y1);
      if (whole_) write_rows(image, rows, *whole_);
      for (int number = 0; parts_ && number < parts_->parts(); ++number) {
        Imf::OutputPart part(*parts_, number);
        write_rows(image, rows, part);
      }
    }
  }

 private:
  // OpenEXR converts halves to floats when it reads, but does not convert when it writes.
  static void write_rows(const Image& image, const PixelRect& rows, auto& file) {
    const Imath::Box2i box = exr_box(rows, image.overscan);
    const Imf::ChannelList& channels = file.header().channels();
    std::map<std::string, std::vector<uint16_t>> halves;
    std::map<std::string, std::vector<float>> limited;
    const Imf::Compression compression = file.header().compression();
    const bool is_lossy =
        compression == Imf::DWAA_COMPRESSION || compression == Imf::DWAB_COMPRESSION;
    Imf::FrameBuffer buffer;
    for (auto channel = channels.begin(); channel != channels.end(); ++channel) {
      const std::string_view name = channel.name();
      const std::vector<float>& all = image.channels.at(channel.name());
      FERRY_ASSERT(all.size() == image.window.area());
      std::span values = std::span(all).subspan(image.place_of(rows.x0, rows.y0), rows.area());
      if (is_lossy && std::string_view("RGB").find(name.back()) != name.npos) {
        std::vector<float>& own = limited[channel.name()];
        for (const float value : values) own.push_back(clamp(value, -kMostLossy, kMostLossy));
        values = own;
      }
      const void* data = values.data();
      if (channel.channel().type == Imf::HALF) {
        std::vector<uint16_t>& own = halves[channel.name()];
        own.resize(values.size());
        std::ranges::transform(values, own.begin(), half_bits);
        data = own.data();
      }
      buffer.insert(channel.name(), Imf::Slice::Make(channel.channel().type, data, box));
    }
    file.setFrameBuffer(buffer);
    file.writePixels(static_cast<int>(rows.height()));
  }

  std::optional<Imf::OutputFile> whole_;
  std::optional<Imf::MultiPartOutputFile> parts_;
  std::optional<Imf::DeepScanLineOutputFile> deep_;
};

// `write` must have closed the file when it returns.
void write_whole_or_not(const std::filesystem::path& path,
                        const std::function<void(Imf::OStream&)>& write) {
  AtomicFile file(path);
  FileOutput stream(file.draft());
  write(stream);
  stream.throw_any_error();
  file.commit();
}

// Each group is written to a file of its own, whose chunks are then copied as they are.
void write_parts_by_groups(
    const std::vector<std::vector<Imf::Header>>& groups, const std::filesystem::path& path,
    const std::function<void(Imf::OStream&, const std::vector<Imf::Header>&)>& write_group) try {
  std::vector<Imf::Header> all;
  for (const auto& group : groups) all.insert(all.end(), group.begin(), group.end());
  write_whole_or_not(path, [&](Imf::OStream& stream) {
    Imf::MultiPartOutputFile whole(stream, all.data(), static_cast<int>(all.size()), false, 0);
    int copied = 0;
    for (const std::vector<Imf::Header>& group : groups) {
      const Draft some(path);
      write_whole_or_not(some.path(), [&](Imf::OStream& its) { write_group(its, group); });
      Imf::MultiPartInputFile written(some.path().c_str(), 0);
      for (int number = 0; number < written.parts(); ++number) {
        Imf::InputPart part(written, number);
        Imf::OutputPart(whole, copied++).copyPixels(part);
      }
    }
  });
} catch (const Iex::BaseExc& error) {
  throw Failure("{}: {}", path.string(), error.what());
}

}  // namespace

// OpenEXR gives each thread two chunks at a time, and each takes 3.5 times its size to compress.
uint64_t exr_writing_bytes(const Image& image, int threads) {
  if (has_deep_channels(image))  // Its rows are also copied for OpenEXR.
    return image.channels.size() * sizeof(float) * image.window.width() * kDeepRowsAtOnce * 9 / 2;
  const uint64_t rows =
      uint64_t{rows_in_a_chunk(image.exr)} * max(writing_threads(image.exr, threads), 1);
  const uint64_t buffers = 7 * image.channels.size() * sizeof(float) * rows;
  const uint64_t halves = kRowsAtOnce * image.half_channels.size() * sizeof(uint16_t);
  return (buffers + halves) * image.window.width();
}

uint32_t rows_in_a_band(const Image& header, uint32_t least) {
  const uint64_t row =
      max<uint64_t>(header.channels.size() * sizeof(float) * header.window.width(), 1);
  return least * static_cast<uint32_t>(max<uint64_t>(kBytesInABand / (row * least), 1));
}

Bytes encode_exr(const Image& image) {
  Bytes bytes;
  MemoryOutput stream(bytes);
  ScanLines(stream, image, {}).add(image);
  return bytes;
}

void write_exr(const Image& image, const std::filesystem::path& path) {
  write_whole_or_not(path,
                     [&](Imf::OStream& stream) { ScanLines(stream, image, image.exr).add(image); });
}

uint64_t least_exr_writing_bytes(const Image& header) {
  if (has_deep_channels(header)) return exr_writing_bytes(header, 0);
  uint64_t most = 0;
  for (const Imf::Header& part : exr_headers(header, header.exr))
    most = max(most, least_bytes_of_part(header, part));
  return most;
}

void write_exr_in_bands(const Image& header, uint32_t least_rows, const std::filesystem::path& path,
                        const std::function<void(Image& band)>& fill, uint64_t room) {
  const uint32_t height = rows_in_a_band(header, least_rows);
  const bool is_deep = has_deep_channels(header);
  int threads = kRowsAtOnce;
  while (!is_deep && threads > 0 && exr_writing_bytes(header, threads) > room) threads /= 2;
  const auto write = [&](Imf::OStream& stream, const std::vector<Imf::Header>& some_parts) {
    ScanLines lines(stream, header, header.exr, threads, some_parts);
    Image band = header;
    for (PixelRect& rows = band.window; rows.y0 < header.window.y1; rows.y0 = rows.y1) {
      rows.y1 = min(rows.y0 + height, header.window.y1);
      for (auto& entry : band.channels) entry.second.assign(rows.area(), 0);
      fill(band);
      lines.add(band);
    }
  };
  if (threads == 0) {
    const std::vector<std::vector<Imf::Header>> groups = groups_of_parts(header, room);
    if (groups.size() > 1) return write_parts_by_groups(groups, path, write);
  }
  write_whole_or_not(path, [&](Imf::OStream& stream) { write(stream, {}); });
}

Bytes encode_tiled_exr_header(const Image& image, uint32_t tile_side) {
  Imf::Header header = exr_headers(image, {}).front();
  header.compression() = Imf::ZIP_COMPRESSION;
  header.lineOrder() = Imf::RANDOM_Y;
  header.setTileDescription(Imf::TileDescription(tile_side, tile_side));
  constexpr size_t kLongestShortName = 31;
  const auto is_long = [](const auto& entry) { return entry.first.size() > kLongestShortName; };
  const bool has_long_names = std::ranges::any_of(image.channels, is_long) ||
                              std::ranges::any_of(image.attributes, is_long);

  Bytes bytes;
  MemoryOutput stream(bytes);
  Imf::Xdr::write<Imf::StreamIO>(stream, Imf::MAGIC);
  Imf::Xdr::write<Imf::StreamIO>(
      stream, Imf::EXR_VERSION | Imf::TILED_FLAG | (has_long_names ? Imf::LONG_NAMES_FLAG : 0));
  header.writeTo(stream, true);
  return bytes;
}

decltype(Image::attributes) exr_attributes(const std::string& encoded) try {
  Imf::StdISStream stream;
  stream.str(encoded);
  return image_of_exr_header(Imf::InputFile(stream, 0).header()).attributes;
} catch (const std::exception& error) {
  throw BadInput("an image cannot be read: {}", error.what());
}

}  // namespace ferry
