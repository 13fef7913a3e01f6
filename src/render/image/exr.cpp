#include "render/image/exr.h"

#include <ImfChannelList.h>
#include <ImfFrameBuffer.h>
#include <ImfHeader.h>
#include <ImfIO.h>
#include <ImfInputFile.h>
#include <ImfIntAttribute.h>
#include <ImfMultiPartInputFile.h>
#include <ImfOutputFile.h>
#include <ImfPartType.h>
#include <ImfStandardAttributes.h>
#include <ImfStdIO.h>
#include <ImfStringAttribute.h>
#include <ImfThreading.h>
#include <ImfTileDescription.h>
#include <ImfVersion.h>
#include <ImfXdr.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <mutex>

#include "base/error.h"
#include "base/system/file.h"
#include "render/image/half_float.h"

namespace ferry {
namespace {

constexpr uint64_t kMaxValues = uint64_t{1} << 32;
constexpr uint32_t kRowsAtOnce = 64;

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

// OpenEXR has one pool for the process. It gets as many threads as the caller may use.
void start_threads() {
  static std::once_flag once;
  std::call_once(once, [] {
    const int threads = tbb::this_task_arena::max_concurrency();
    if (threads > 1) Imf::setGlobalThreadCount(threads);
  });
}

// In a file the frame starts at zero, so its overscan has negative coordinates.
Imath::Box2i box_of(const PixelRect& rect, Overscan overscan = {}) {
  const Imath::V2i origin(static_cast<int>(overscan[0]), static_cast<int>(overscan[1]));
  return {Imath::V2i(static_cast<int>(rect.x0), static_cast<int>(rect.y0)) - origin,
          Imath::V2i(static_cast<int>(rect.x1) - 1, static_cast<int>(rect.y1) - 1) - origin};
}

Overscan overscan_of(const Imath::Box2i& box) {
  return {static_cast<uint32_t>(max<int64_t>(0, -int64_t{box.min.x})),
          static_cast<uint32_t>(max<int64_t>(0, -int64_t{box.min.y}))};
}

PixelRect rect_of(const Imath::Box2i& box) {
  const auto [left, top] = overscan_of(box);
  const int64_t x1 = int64_t{box.max.x} + 1 + left;
  const int64_t y1 = int64_t{box.max.y} + 1 + top;
  if (max<int64_t>(max(x1, y1), max(left, top)) > kMaxResolution)
    throw BadInput("its pixels lie outside 0 to {}", kMaxResolution - 1);
  return {static_cast<uint32_t>(max(box.min.x, 0)), static_cast<uint32_t>(max(box.min.y, 0)),
          static_cast<uint32_t>(x1), static_cast<uint32_t>(y1)};
}

// OpenEXR converts halves to floats when it reads, but does not convert when it writes.
using Halves = std::map<std::string, std::vector<uint16_t>>;

// `rows` has the whole width of the image's window.
Halves halves_of(const Image& image, const PixelRect& rows) {
  const size_t first = size_t{rows.y0 - image.window.y0} * rows.width();
  Halves halves;
  for (const std::string& name : image.half_channels) {
    const std::span values = std::span(image.channels.at(name)).subspan(first, rows.area());
    std::ranges::transform(values, std::back_inserter(halves[name]), half_bits);
  }
  return halves;
}

Imf::FrameBuffer frame_buffer_of(const Image& image, const Halves& halves = {},
                                 const PixelRect& rows = {}) {
  const Imath::Box2i window = box_of(image.window, image.overscan);
  Imf::FrameBuffer buffer;
  for (const auto& [name, values] : image.channels) {
    FERRY_ASSERT(values.size() == image.window.area());
    if (halves.contains(name)) {
      buffer.insert(
          name, Imf::Slice::Make(Imf::HALF, halves.at(name).data(), box_of(rows, image.overscan)));
    } else {
      buffer.insert(name, Imf::Slice::Make(Imf::FLOAT, values.data(), window));
    }
  }
  return buffer;
}

void add_color_space(const ColorSpaceFacts& space, Imf::Header& header) {
  header.insert("colorInteropID", Imf::StringAttribute(space.interop_id));
  if (!space.chromaticities) return;
  const Chromaticities& xy = *space.chromaticities;
  Imf::addChromaticities(header, {{xy[0], xy[1]}, {xy[2], xy[3]}, {xy[4], xy[5]}, {xy[6], xy[7]}});
}

Imf::IntAttribute attribute_of(int number) { return number; }
Imf::FloatAttribute attribute_of(float number) { return number; }
Imf::StringAttribute attribute_of(const std::string& text) { return text; }
Imf::RationalAttribute attribute_of(Ratio ratio) {
  return Imf::Rational(ratio.first, ratio.second);
}
Imf::M44fAttribute attribute_of(const Matrix44& values) {
  Imath::M44f matrix;
  for (int i = 0; i < 16; ++i) matrix[i / 4][i % 4] = values[i];
  return matrix;
}

Imf::Header header_of(const Image& image) {
  Imf::Header header(box_of({0, 0, image.width, image.height}),
                     box_of(image.window, image.overscan), image.pixel_aspect);
  // Zip would be 30% smaller, but takes four times as long (journal/exr-output.md).
  header.compression() = Imf::RLE_COMPRESSION;
  add_color_space(image.converted_to.value_or(facts_of(image.color_space)), header);
  for (const auto& [name, values] : image.channels) {
    header.channels().insert(
        name, Imf::Channel(image.half_channels.contains(name) ? Imf::HALF : Imf::FLOAT));
  }
  for (const auto& [name, value] : image.attributes) {
    std::visit([&header, &key = name](const auto& one) { header.insert(key, attribute_of(one)); },
               value);
  }
  return header;
}

// Returns an image with the header's channels, and with room for the pixels.
Image image_of(const Imf::Header& header) {
  if (header.displayWindow().min != Imath::V2i(0, 0))
    throw BadInput("its display window does not start at 0,0");
  const PixelRect frame = rect_of(header.displayWindow());
  Image image{.width = frame.x1,
              .height = frame.y1,
              .window = rect_of(header.dataWindow()),
              .overscan = overscan_of(header.dataWindow()),
              .pixel_aspect = header.pixelAspectRatio()};
  for (auto channel = header.channels().begin(); channel != header.channels().end(); ++channel) {
    if ((image.channels.size() + 1) * image.window.area() > kMaxValues) {
      throw BadInput("it holds more than {} values", kMaxValues);
    }
    image.channels[channel.name()].resize(image.window.area());
  }
  for (auto attribute = header.begin(); attribute != header.end(); ++attribute) {
    const char* name = attribute.name();
    if (const auto* number = header.findTypedAttribute<Imf::IntAttribute>(name)) {
      image.attributes[name] = number->value();
    } else if (const auto* text = header.findTypedAttribute<Imf::StringAttribute>(name)) {
      image.attributes[name] = text->value();
    }
  }
  return image;
}

// Reading would leave out or round whatever an Image cannot hold.
void require_plain_image(const Imf::MultiPartInputFile& file) {
  if (file.parts() > 1) throw BadInput("it has {} parts, and Ferry reads one", file.parts());
  const Imf::Header& header = file.header(0);
  if (header.hasType() && Imf::isDeepData(header.type())) throw BadInput("it has deep pixels");
  if (header.hasTileDescription() && header.tileDescription().mode != Imf::ONE_LEVEL)
    throw BadInput("it has several levels, and Ferry reads one");
  for (auto channel = header.channels().begin(); channel != header.channels().end(); ++channel) {
    if (channel.channel().type == Imf::UINT)
      throw BadInput("its channel {} holds integers", channel.name());
  }
}

void require_exr(const File& file) {
  std::array<uint8_t, 4> magic{};
  if (file.size() >= magic.size()) file.read_at(0, magic);
  if (!Imf::isImfMagic(text_of(magic).data())) {
    throw BadInput("{}: is not an EXR file", file.path().string());
  }
}

void write_to(Imf::OStream& stream, const Image& image) {
  start_threads();
  Imf::OutputFile file(stream, header_of(image));
  for (PixelRect rows = image.window; rows.y0 < image.window.y1; rows.y0 = rows.y1) {
    rows.y1 = min(rows.y0 + kRowsAtOnce, image.window.y1);
    const Halves halves = halves_of(image, rows);
    file.setFrameBuffer(frame_buffer_of(image, halves, rows));
    file.writePixels(static_cast<int>(rows.height()));
  }
}

}  // namespace

// OpenEXR gives each thread two rows at a time, and each takes 3.5 times its size to compress.
uint64_t exr_writing_bytes(const Image& image, int threads) {
  const uint64_t buffers = 7 * image.channels.size() * sizeof(float) * threads;
  const uint64_t halves = kRowsAtOnce * image.half_channels.size() * sizeof(uint16_t);
  return (buffers + halves) * image.window.width();
}

Bytes encode_exr(const Image& image) {
  Bytes bytes;
  MemoryOutput stream(bytes);
  write_to(stream, image);
  return bytes;
}

void write_exr(const Image& image, const std::filesystem::path& path) {
  AtomicFile file(path);
  FileOutput stream(file.draft());
  write_to(stream, image);
  stream.throw_any_error();
  file.commit();
}

Bytes encode_tiled_exr_header(const Image& image, uint32_t tile_side) {
  Imf::Header header = header_of(image);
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

Image read_exr(const std::filesystem::path& path) {
  require_exr(File::open(path));
  start_threads();
  try {
    require_plain_image(Imf::MultiPartInputFile(path.c_str()));
    Imf::InputFile file(path.c_str());
    Image image = image_of(file.header());
    file.setFrameBuffer(frame_buffer_of(image));
    file.readPixels(file.header().dataWindow().min.y, file.header().dataWindow().max.y);
    return image;
  } catch (const std::bad_alloc&) {
    throw;
  } catch (const std::exception& error) {
    throw BadInput("{}: cannot be read: {}", path.string(), error.what());
  }
}

decltype(Image::attributes) exr_attributes(const std::string& encoded) try {
  Imf::StdISStream stream;
  stream.str(encoded);
  return image_of(Imf::InputFile(stream, 0).header()).attributes;
} catch (const std::exception& error) {
  throw BadInput("an image cannot be read: {}", error.what());
}

}  // namespace ferry
