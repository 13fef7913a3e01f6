#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>
#include <vector>

#include "base/error.h"
#include "base/math/rgb.h"

namespace ferry {

// A value of a JSON document, or the absence of one, that knows where it is. Whatever is not as
// asked for is a BadInput that names the file and the path: "car.gltf: /meshes/3/name: must be a
// string". The members and elements of an absent value are absent too.
class Json {
 public:
  // Whether a member that is null counts as absent, or as a value of the wrong type. JavaScript
  // writes null for a number that is NaN or infinite.
  enum class Null { kIsWrong, kIsAbsent };

  Json(const nlohmann::json& root, const std::string& file, Null null = Null::kIsAbsent);

  explicit operator bool() const { return value_ != nullptr; }
  const std::string& place() const { return place_; }

  Json operator[](std::string_view key) const;
  Json extension(std::string_view name) const;  // It must be an object, or absent.
  // The member "name". Null counts as absent, since some exporters write that for a thing with no
  // name.
  std::string name_or(std::string_view fallback) const;

  size_t size() const;  // Of an array; zero if absent.
  Json at(size_t index) const;
  std::vector<Json> elements() const;
  std::vector<std::string> keys() const;  // Of an object.

  // Without a fallback, the value must be there. Numbers fit a float.
  double number() const;
  double number_or(double fallback) const { return *this ? number() : fallback; }
  uint64_t integer() const;  // Not negative.
  uint64_t integer_or(uint64_t fallback) const { return *this ? integer() : fallback; }
  const std::string& text() const;
  std::string text_or(std::string_view fallback) const;
  bool boolean_or(bool fallback) const;
  // An array as long as the fallback.
  std::vector<double> numbers_or(std::vector<double> fallback) const;

  // Exporters overshoot, so these clamp: to [0, 1], and each channel to [0, most].
  float factor_or(float fallback) const;
  Rgb color_or(Rgb fallback, float most = 1) const;

  // This value as an index into `array`, and the element that it refers to.
  size_t index_into(const Json& array) const;
  Json element_of(const Json& array) const { return array.at(index_into(array)); }

  template <typename... Args>
  [[noreturn]] void fail(fmt::format_string<Args...> format, Args&&... args) const {
    throw BadInput("{}: {}", place_, fmt::format(format, std::forward<Args>(args)...));
  }

 private:
  Json(const nlohmann::json* value, std::string place, Null null)
      : value_(value), place_(std::move(place)), null_(null) {}
  const nlohmann::json& present() const;

  const nlohmann::json* value_;
  std::string place_;
  Null null_;
};

}  // namespace ferry
