#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <nlohmann/json.hpp>

#include "shading/shot/shot_fields.h"
#include "shading/shot/shot_json.h"

namespace ferry {
namespace {

// Lays a shot out as a person would: a line for each setting and for each light.
class Writer {
 public:
  explicit Writer(bool says_what_is_off = false, std::span<const std::string_view> omitted = {})
      : says_what_is_off_(says_what_is_off), omitted_(omitted) {}

  bool says_what_is_off() const { return says_what_is_off_; }
  std::string text() && { return std::move(text_); }

  void operator()(std::string_view key, const auto& value, shot_fields::Rule /*rule*/) {
    if (depth_ == 1 && std::ranges::count(omitted_, key) > 0) return;
    if (text_.back() != '{') text_ += depth_ == 1 && indented_ ? "," : ", ";
    if (depth_ == 1 && indented_) text_ += "\n  ";
    print("\"{}\": ", key);
    write(value);
  }

  template <typename Value>
  requires(!std::is_same_v<Value, PixelRect>) void operator()(std::string_view key,
                                                              const std::optional<Value>& value,
                                                              shot_fields::Rule rule) {
    if (value) (*this)(key, *value, rule);
  }

  void write(const Shot& shot) {
    indented_ = true;
    write_object([&] {
      shot_fields::describe(shot, *this);
      if (says_what_is_off_ && shot.fog.density == 0) (*this)("fog", shot.fog, {});
      text_ += '\n';
    });
    text_ += '\n';
  }

  void write(const CameraSettings& camera) {
    write_object([&] { shot_fields::describe(camera, *this); });
  }

  void write(const Light& light) {
    const auto* area = std::get_if<AreaLight>(&light.source);
    const size_t type = light.source.index() + (area ? area->shape.index() : 0);
    write_object([&] {
      (*this)("type", shot_fields::kLightTypes[type], {});
      shot_fields::describe(light, *this);
    });
  }

  void write(const GroupSetting& group) {
    write_object([&] { shot_fields::describe(group, *this); });
  }

  void write(const EmitterSetting& emitter) {
    write_object([&] { shot_fields::describe(emitter, *this); });
  }

 private:
  template <typename... Args>
  void print(fmt::format_string<Args...> format, Args&&... args) {
    fmt::format_to(std::back_inserter(text_), format, std::forward<Args>(args)...);
  }

  void write_object(auto write_fields) {
    text_ += '{';
    ++depth_;
    write_fields();
    --depth_;
    text_ += '}';
  }

  void write(const FogSettings& fog) {
    write_object([&] { shot_fields::describe(fog, *this); });
  }

  void write(const ExrSettings& exr) {
    write_object([&] { shot_fields::describe(exr, *this); });
  }

  void write(const CameraMotion& motion) {
    write_object([&] { shot_fields::describe(motion, *this); });
  }

  void write(const CameraKey& key) {
    write_object([&] { shot_fields::describe(key, *this); });
  }

  void write(const LightBlocker& blocker) {
    write_object([&] { shot_fields::describe(blocker, *this); });
  }

  void write(const LightKey& key) {
    write_object([&] { shot_fields::describe(key, *this); });
  }

  void write(const PixelFilter& filter) {
    write_object([&] { shot_fields::describe(filter, *this); });
  }

  void write(const MaterialOverride& material) {
    write_object([&] { shot_fields::describe(material, *this); });
  }

  void write(const IdleLight& light) {
    write_object([&] { shot_fields::describe(light, *this); });
  }

  void write(const ObjectSetting& object) {
    write_object([&] { shot_fields::describe(object, *this); });
  }

  void write(const std::vector<Light>& lights) { write_lines(lights); }
  void write(const std::vector<ObjectSetting>& objects) { write_lines(objects); }
  void write(const std::vector<EmitterSetting>& emitters) { write_lines(emitters); }
  void write(const std::vector<GroupSetting>& groups) { write_lines(groups); }
  void write(const std::vector<MaterialOverride>& materials) { write_lines(materials); }

  void write_lines(const auto& records) {
    text_ += '[';
    for (const auto& record : records) {
      text_ += &record == records.data() ? "\n    " : ",\n    ";
      write(record);
    }
    text_ += records.empty() ? "]" : "\n  ]";
  }

  void write(std::integral auto value) { print("{}", value); }

  // "-0" would be read as an integer, and lose its sign.
  void write(double value) { print("{}{}", value, value == 0 && std::signbit(value) ? ".0" : ""); }

  // The shortest digits that name the float, unless reading them by way of a double would miss it.
  void write(float value) {
    const std::string digits = fmt::to_string(value);
    double parsed = 0;
    std::from_chars(digits.data(), digits.data() + digits.size(), parsed);
    write(static_cast<float>(parsed) == value ? parsed : double{value});
  }

  void write(std::string_view value) {
    text_ += nlohmann::json(value).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  }
  void write(const std::string& value) { write(std::string_view(value)); }

  template <typename Enumeration>
  requires std::is_enum_v<Enumeration>
  void write(Enumeration value) { write(shot_fields::names_of(value)[static_cast<size_t>(value)]); }

  void write(const std::ranges::range auto& items) {
    text_ += '[';
    for (const auto& item : items) {
      if (text_.back() != '[') text_ += ", ";
      write(item);
    }
    text_ += ']';
  }

  void write(Vec3d v) { write(std::array{v.x, v.y, v.z}); }
  void write(Rgb color) { write(std::array{color.r, color.g, color.b}); }

  void write(const Matrix3d& m) {
    const auto row = [&](int k) { return Vec3d{m.x[k], m.y[k], m.z[k]}; };
    write(std::array{row(0), row(1), row(2)});
  }

  void write(const std::optional<PixelRect>& crop) {
    if (crop) return write(std::array{crop->x0, crop->y0, crop->x1, crop->y1});
    text_ += "null";
  }

  void write(const Aovs& aovs) { write(aovs.items()); }

  bool says_what_is_off_;
  std::span<const std::string_view> omitted_;
  std::string text_;
  int depth_ = 0;
  bool indented_ = false;
};

std::string to_json(const auto& record, Writer writer = Writer()) {
  writer.write(record);
  return std::move(writer).text();
}

}  // namespace

std::string shot_to_json(const Shot& shot) { return to_json(shot); }
std::string shot_to_file_text(const Shot& shot) { return to_json(shot, Writer(true)); }
std::string camera_to_json(const CameraSettings& camera) { return to_json(camera); }
std::string light_to_json(const Light& light) { return to_json(light); }

template <typename Record>
std::string to_json_without(const Record& record, std::span<const std::string_view> keys) {
  return to_json(record, Writer(false, keys));
}
template std::string to_json_without(const Shot&, std::span<const std::string_view>);
template std::string to_json_without(const Light&, std::span<const std::string_view>);
template std::string to_json_without(const EmitterSetting&, std::span<const std::string_view>);
template std::string to_json_without(const GroupSetting&, std::span<const std::string_view>);

}  // namespace ferry
