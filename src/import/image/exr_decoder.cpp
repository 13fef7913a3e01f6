#include <Iex.h>
#include <ImfChannelList.h>
#include <ImfFrameBuffer.h>
#include <ImfHeader.h>
#include <ImfIO.h>
#include <ImfInputFile.h>
#include <ImfIntAttribute.h>
#include <ImfStandardAttributes.h>
#include <ImfVersion.h>

#include "base/error.h"
#include "import/image/decoders.h"

namespace ferry {
namespace {

constexpr uint32_t kStripRows = 64;
constexpr uint32_t kMaxChunkRows = 256;
constexpr uint32_t kMaxSpareTileSide = 1024;
constexpr float kLeastAlpha = 0x1p-24f;  // The least half float. To divide by less could overflow.

class ExrStream : public Imf::IStream {
 public:
  explicit ExrStream(const ByteSource& file) : Imf::IStream(file.name().c_str()), file_(file) {}

  bool read(char* into, int count) override {
    if (count < 0 || !file_.contains(position_, count)) throw Iex::InputExc("It is cut short.");
    file_.read_at(position_, {reinterpret_cast<uint8_t*>(into), static_cast<size_t>(count)});
    position_ += count;
    return position_ < file_.size();
  }
  uint64_t tellg() override { return position_; }
  void seekg(uint64_t position) override { position_ = position; }

 private:
  const ByteSource& file_;
  uint64_t position_ = 0;
};

template <typename Action>
auto with_stream(const ByteSource& file, Action action) {
  try {
    ExrStream stream(file);
    return action(stream);
  } catch (const Iex::BaseExc& error) {
    throw BadInput("{}: is not a sound EXR image: {}", file.name(), error.what());
  }
}

// The channels to read as red, green and blue, or the one to read as gray.
std::vector<std::string> color_channels(const Imf::ChannelList& channels) {
  const auto has = [&](const char* name) { return channels.findChannel(name) != nullptr; };
  if (has("R") && has("G") && has("B")) return {"R", "G", "B"};
  if (has("X") && has("Y") && has("Z")) return {"X", "Y", "Z"};
  if (has("Y") && !has("RY") && !has("X")) return {"Y"};
  auto second = channels.begin();
  if (second != channels.end() && ++second == channels.end()) return {channels.begin().name()};
  throw Iex::InputExc("Ferry needs the channels R, G and B, or X, Y and Z, or a single one.");
}

std::string read_name(ExrStream& stream) {
  std::string name;
  for (char letter = 0; stream.read(&letter, 1), letter != 0;) name += letter;
  return name;
}

// OpenEXR allocates an attribute at its stated size before it finds that the file is shorter. And
// it reads one of a type that it knows at that type's size, so the two must agree.
// False if the header is empty, which ends those of a file of several parts.
bool check_attribute_sizes(ExrStream& stream, uint64_t file_bytes, int version) {
  const uint64_t start = stream.tellg();
  while (!read_name(stream).empty()) {
    const std::string type = read_name(stream);
    uint32_t size = 0;
    stream.read(reinterpret_cast<char*>(&size), sizeof size);
    const uint64_t end = stream.tellg() + size;
    if (end > file_bytes || size > INT32_MAX) throw Iex::InputExc("It is cut short.");
    if (Imf::Attribute::knownType(type.c_str())) {
      const std::unique_ptr<Imf::Attribute> value(Imf::Attribute::newAttribute(type.c_str()));
      value->readValueFrom(stream, static_cast<int>(size), version);
      if (stream.tellg() != end) throw Iex::InputExc("An attribute has the wrong size.");
    }
    stream.seekg(end);
  }
  return stream.tellg() > start + 1;
}

// OpenEXR makes room for whole tiles, of all channels, however little of them the image covers.
uint64_t decoding_memory(const Imf::Header& header, uint32_t width, uint32_t height) {
  uint64_t texel_bytes = 0;
  for (auto next = header.channels().begin(); next != header.channels().end(); ++next)
    texel_bytes += sizeof(float);
  uint64_t chunk_rows = min(kMaxChunkRows, height);
  if (header.hasTileDescription()) {
    const Imf::TileDescription& tile = header.tileDescription();
    if (tile.xSize > max(width, kMaxSpareTileSide) || tile.ySize > max(height, kMaxSpareTileSide))
      throw Iex::InputExc("Its tiles are far larger than it is.");
    chunk_rows = tile.ySize;
    width = max(width, tile.xSize);
  }
  return (min(kStripRows, height) + 3 * chunk_rows) * width * max(texel_bytes, sizeof(Rgba));
}

std::pair<uint32_t, uint32_t> size_of(const Imath::Box2i& window) {
  return {window.size().x + 1U, window.size().y + 1U};
}

std::string text_of(const Imf::Header& header, const char* name) {
  const auto* attribute = header.findTypedAttribute<Imf::StringAttribute>(name);
  return attribute != nullptr ? attribute->value() : "";
}

void read_color_space(const Imf::Header& from, ImageHeader& header) {
  header.space = space_converted_to(text_of(from, "Software"));
  if (header.space) return;
  const auto* aces = from.findTypedAttribute<Imf::IntAttribute>("acesImageContainerFlag");
  const std::string id =
      aces != nullptr && aces->value() == 1 ? "lin_ap0_scene" : text_of(from, "colorInteropID");
  if (id != "unknown") header.space_name = id;
  header.space = find_source_space(header.space_name);
  // Chromaticities say nothing of a curve, so they stand in only for an id that is linear.
  const bool may_be_curved = !header.space_name.empty() && id.find("lin_") == std::string::npos;
  if (header.space || may_be_curved || !Imf::hasChromaticities(from)) return;
  const auto& [red, green, blue, white] = Imf::chromaticities(from);
  header.space = SourceSpace{{red.x, red.y, green.x, green.y, blue.x, blue.y, white.x, white.y}};
  header.space_name = "chromaticities that span no colours";
}

std::string wraps_of(const Imf::Header& header) {
  const std::string s = text_of(header, "wrapS");
  const std::string t = text_of(header, "wrapT");
  return s.empty() && t.empty() ? text_of(header, "wrapmodes") : s + "," + t;
}

// Opening the whole file would allocate by the header's unchecked sizes, so this reads the header
// alone.
ImageHeader probe(const ByteSource& file) {
  return with_stream(file, [&](ExrStream& stream) {
    std::array<int, 2> magic_and_version{};
    stream.read(reinterpret_cast<char*>(magic_and_version.data()), sizeof magic_and_version);
    Imf::Header header;  // The first also makes the types known.
    int version = magic_and_version[1];
    while (check_attribute_sizes(stream, file.size(), version) && Imf::isMultiPart(version))
      continue;
    stream.seekg(sizeof magic_and_version);
    header.readFrom(stream, version);
    header.sanityCheck(header.hasTileDescription());

    const auto [width, height] = size_of(header.displayWindow());
    const auto [data_width, data_height] = size_of(header.dataWindow());
    if (max(data_width, data_height) > kMaxImageSide) return ImageHeader{data_width, data_height};
    ImageHeader found{
        width, height, decoding_memory(header, max(width, data_width), max(height, data_height)),
        uint64_t{width} * height - uint64_t{min(width, data_width)} * min(height, data_height),
        header.channels().findChannel("R") != nullptr &&
            header.channels().findChannel("A") != nullptr};
    found.holds_light = true;
    found.wraps = wraps_of(header);
    if (Imf::hasEnvmap(header) && Imf::envmap(header) != Imf::ENVMAP_LATLONG)
      found.sky_layout =
          Imf::envmap(header) == Imf::ENVMAP_CUBE ? kOpenExrCube : "an unknown envmap";
    read_color_space(header, found);
    return found;
  });
}

// The image is the display window. Where that has no data it is black, and clear if it has alpha.
void decode(const ByteSource& file, TexelWriter& writer) {
  with_stream(file, [&](ExrStream& stream) {
    Imf::InputFile input(stream, /*numThreads=*/0);
    const std::vector<std::string> names = color_channels(input.header().channels());
    const bool has_alpha = names[0] != "A" && input.header().channels().findChannel("A") != nullptr;
    const Imath::Box2i data = input.header().dataWindow();
    const Imath::Box2i shown = input.header().displayWindow();
    const uint32_t data_width = size_of(data).first;
    std::vector<Rgba> strip;
    const auto read_strip = [&](int top, int bottom) {
      const int rows = bottom - top + 1;
      strip.resize(size_t{data_width} * rows);
      Imf::FrameBuffer buffer;
      const auto add_slice = [&](const std::string& name, float& first) {
        buffer.insert(name, Imf::Slice::Make(Imf::FLOAT, &first, {data.min.x, top}, data_width,
                                             rows, sizeof(Rgba), sizeof(Rgba) * data_width));
      };
      for (int i = 0; i < std::ssize(names); ++i) add_slice(names[i], strip[0].color[i]);
      if (has_alpha) add_slice("A", strip[0].alpha);
      input.setFrameBuffer(buffer);
      input.readPixels(top, bottom);
      if (names.size() > 1) return;
      for (Rgba& value : strip) value.color = Rgb::gray(value.color.r);
    };

    const int left = max(data.min.x, shown.min.x);
    const int right = min(data.max.x, shown.max.x);
    const int top = max(data.min.y, shown.min.y);
    const int bottom = min(data.max.y, shown.max.y);
    std::vector<Rgba> row;
    for (int y = shown.min.y; y <= shown.max.y; ++y) {
      row.assign(writer.width(), {{}, has_alpha ? 0.0f : 1.0f});
      if (y >= top && y <= bottom && left <= right) {
        const size_t place = (y - top) % kStripRows;
        if (place == 0) read_strip(y, min<int>(y + kStripRows - 1, bottom));
        std::copy_n(&strip[place * data_width + (left - data.min.x)], right - left + 1,
                    &row[left - shown.min.x]);
      }
      if (writer.use().divides_by_alpha) {
        for (Rgba& value : row) {
          if (value.alpha >= kLeastAlpha) value.color = value.color / value.alpha;
        }
      }
      writer.write_floats(y - shown.min.y, row);
    }
  });
}

}  // namespace

const ImageDecoder kExrDecoder{probe, decode};

}  // namespace ferry
