#include "render/image/exr_header.h"

#include <ImfChannelList.h>
#include <ImfIntAttribute.h>
#include <ImfPartType.h>
#include <ImfStandardAttributes.h>
#include <ImfStringAttribute.h>
#include <ImfThreading.h>
#include <tbb/task_arena.h>

#include <algorithm>
#include <mutex>

#include "base/error.h"
#include "render/image/layer_names.h"

namespace ferry {
namespace {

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

void add_attributes(const Image& image, std::string_view prefix, Imf::Header& header) {
  for (const auto& entry : image.attributes) {
    if (!entry.first.starts_with(prefix)) continue;
    std::visit([&](const auto& value) { header.insert(entry.first, attribute_of(value)); },
               entry.second);
  }
}

Imf::Compression compression_of(const ExrSettings& form) {
  switch (form.compression) {
    case ExrCompression::kNone: return Imf::NO_COMPRESSION;
    case ExrCompression::kRle: return Imf::RLE_COMPRESSION;
    case ExrCompression::kZips: return Imf::ZIPS_COMPRESSION;
    case ExrCompression::kZip: return Imf::ZIP_COMPRESSION;
    case ExrCompression::kPiz: return Imf::PIZ_COMPRESSION;
    case ExrCompression::kDwaa: return Imf::DWAA_COMPRESSION;
    case ExrCompression::kDwab: return Imf::DWAB_COMPRESSION;
    case ExrCompression::kFastest: break;
  }
  // Zip is 30% smaller than RLE, but takes four times as long (journal/exr-output.md).
  return form.parts ? Imf::ZIPS_COMPRESSION : Imf::RLE_COMPRESSION;
}

Imf::Header header_with_no_channels(const Image& image, const ExrSettings& form) {
  Imf::Header header(exr_box({0, 0, image.width, image.height}, {}),
                     exr_box(image.window, image.overscan), image.pixel_aspect);
  header.compression() = compression_of(form);
  header.zipCompressionLevel() = 1;  // The low bits of a noisy float are random at any level.
  const ColorSpaceFacts space = image.converted_to.value_or(facts_of(image.color_space));
  header.insert("colorInteropID", Imf::StringAttribute(space.interop_id));
  if (!space.chromaticities) return header;
  const Chromaticities& xy = *space.chromaticities;
  Imf::addChromaticities(header, {{xy[0], xy[1]}, {xy[2], xy[3]}, {xy[4], xy[5]}, {xy[6], xy[7]}});
  return header;
}

std::string part_of_channel(const std::string& channel) {
  return channel.size() == 1 ? std::string(kBeautyPart) : channel.substr(0, channel.rfind('.'));
}

}  // namespace

void start_exr_threads() {
  static std::once_flag once;
  std::call_once(once, [] {
    const int threads = tbb::this_task_arena::max_concurrency();
    if (threads > 1) Imf::setGlobalThreadCount(threads);
  });
}

Imath::Box2i exr_box(const PixelRect& rect, Overscan overscan) {
  const Imath::V2i origin(static_cast<int>(overscan[0]), static_cast<int>(overscan[1]));
  return {Imath::V2i(static_cast<int>(rect.x0), static_cast<int>(rect.y0)) - origin,
          Imath::V2i(static_cast<int>(rect.x1) - 1, static_cast<int>(rect.y1) - 1) - origin};
}

std::vector<Imf::Header> exr_headers(const Image& image, const ExrSettings& form) {
  const Imf::Header blank = header_with_no_channels(image, form);
  std::vector<Imf::Header> headers = {blank};
  std::vector<std::string> names = {std::string(kBeautyPart)};
  add_attributes(image, "", headers.front());
  for (const auto& [channel, values] : image.channels) {
    const std::string name = form.parts ? part_of_channel(channel) : names.front();
    const size_t part = std::ranges::find(names, name) - names.begin();
    if (part == names.size()) {
      names.push_back(name);
      headers.push_back(blank);
    }
    headers[part].channels().insert(
        channel, Imf::Channel(image.half_channels.contains(channel) ? Imf::HALF : Imf::FLOAT));
  }
  for (size_t part = 0; part < headers.size() && form.parts; ++part) {
    Imf::Header& header = headers[part];
    header.setName(names[part]);
    header.setType(Imf::SCANLINEIMAGE);
    const bool is_matte = names[part].starts_with("Crypto");
    // Some readers look for a Cryptomatte's attributes beside its pixels.
    if (is_matte && names[part].ends_with("00")) add_attributes(image, "cryptomatte/", header);
    const bool is_color = part == 0 || header.channels().findChannel(names[part] + ".R") != nullptr;
    if (form.is_lossy() && (is_matte || !is_color)) header.compression() = Imf::ZIPS_COMPRESSION;
  }
  return headers;
}

Image image_of_exr_header(const Imf::Header& header) {
  if (header.displayWindow().min != Imath::V2i(0, 0))
    throw BadInput("its display window does not start at 0,0");
  const PixelRect frame = rect_of(header.displayWindow());
  Image image{.width = frame.x1,
              .height = frame.y1,
              .window = rect_of(header.dataWindow()),
              .overscan = overscan_of(header.dataWindow()),
              .pixel_aspect = header.pixelAspectRatio()};
  if (header.compression() == Imf::DWAA_COMPRESSION) image.exr.compression = ExrCompression::kDwaa;
  if (header.compression() == Imf::DWAB_COMPRESSION) image.exr.compression = ExrCompression::kDwab;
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

}  // namespace ferry
