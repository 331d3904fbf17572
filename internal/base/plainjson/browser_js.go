package plainjson

import (
	"errors"
	"math"
	"reflect"
	"strconv"
	"strings"
	"syscall/js"
	"time"
)

var errShape = errors.New("the JSON has a value of the wrong type")

func marshal(v any) []byte {
	return []byte(js.Global().Get("JSON").Call("stringify", Value(v)).String())
}

// Value returns what JSON.parse would make of the JSON of plain data.
func Value(v any) js.Value { return valueOf(reflect.ValueOf(v)) }

func valueOf(v reflect.Value) js.Value {
	switch kind := v.Kind(); {
	case !v.IsValid(), (kind == reflect.Pointer || kind == reflect.Slice || kind == reflect.Map) && v.IsNil():
		return js.Null()
	case kind == reflect.Pointer:
		return valueOf(v.Elem())
	case kind == reflect.Bool:
		return js.ValueOf(v.Bool())
	case v.CanInt():
		return js.ValueOf(v.Int())
	case v.CanUint():
		return js.ValueOf(v.Uint())
	case kind == reflect.String:
		return js.ValueOf(v.String())
	case kind == reflect.Slice || kind == reflect.Array:
		list := js.Global().Get("Array").New()
		for i := range v.Len() {
			list.SetIndex(i, valueOf(v.Index(i)))
		}
		return list
	case kind == reflect.Map:
		var entries []any
		for entry := v.MapRange(); entry.Next(); {
			entries = append(entries, []any{valueOf(entry.Key()), valueOf(entry.Value())})
		}
		return js.Global().Get("Object").Call("fromEntries", entries)
	case v.Type() == reflect.TypeFor[time.Time]():
		return js.Global().Get("Date").New(v.Interface().(time.Time).UnixMilli()).Call("toISOString")
	}
	object := js.Global().Get("Object").New()
	for i := range v.NumField() {
		if name, optional := tagOf(v, i); !optional || !v.Field(i).IsZero() {
			object.Set(name, valueOf(v.Field(i)))
		}
	}
	return object
}

// tagOf takes any option of a field for omitzero.
func tagOf(v reflect.Value, field int) (name string, optional bool) {
	name, _, optional = strings.Cut(v.Type().Field(field).Tag.Get("json"), ",")
	return name, optional
}

func unmarshal(text []byte, into any) error {
	parsed, err := parse(string(text))
	if err == nil && !fill(reflect.ValueOf(into).Elem(), parsed) {
		return errShape
	}
	return err
}

func parse(text string) (_ js.Value, err error) {
	defer func() {
		if thrown := recover(); thrown != nil { // which is how package js passes on an exception
			err = thrown.(js.Error)
		}
	}()
	return js.Global().Get("JSON").Call("parse", text), nil
}

// fill reports whether a value fits. As in encoding/json, null changes nothing.
func fill(v reflect.Value, from js.Value) bool {
	switch kind := v.Kind(); {
	case from.IsNull() || from.IsUndefined():
	case kind == reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		return fill(v.Elem(), from)
	case from.Type() == js.TypeBoolean && kind == reflect.Bool:
		v.SetBool(from.Bool())
	case v.CanInt() && js.Global().Get("Number").Call("isSafeInteger", from).Bool():
		v.SetInt(int64(from.Float()))
	case from.Type() == js.TypeString && kind == reflect.String:
		v.SetString(from.String())
	case v.Type() == reflect.TypeFor[time.Time]():
		milliseconds := js.Global().Get("Date").Call("parse", from).Float()
		v.Set(reflect.ValueOf(time.UnixMilli(int64(milliseconds)).UTC()))
		return from.Type() == js.TypeString && !math.IsNaN(milliseconds)
	case from.Type() != js.TypeObject:
		return false
	case from.InstanceOf(js.Global().Get("Array")):
		return kind == reflect.Slice && fillSlice(v, from)
	case kind == reflect.Map:
		return fillMap(v, from)
	default:
		return kind == reflect.Struct && fillStruct(v, from)
	}
	return true
}

func fillSlice(v reflect.Value, from js.Value) bool {
	v.Set(reflect.MakeSlice(v.Type(), from.Length(), from.Length()))
	for i := range v.Len() {
		if !fill(v.Index(i), from.Index(i)) {
			return false
		}
	}
	return true
}

func fillStruct(v reflect.Value, from js.Value) bool {
	for i := range v.NumField() {
		if name, _ := tagOf(v, i); !fill(v.Field(i), from.Get(name)) {
			return false
		}
	}
	return true
}

func fillMap(v reflect.Value, from js.Value) bool {
	if v.IsNil() {
		v.Set(reflect.MakeMap(v.Type()))
	}
	names := js.Global().Get("Object").Call("keys", from)
	for i := range names.Length() {
		name, key, value := names.Index(i).String(), reflect.New(v.Type().Key()).Elem(), reflect.New(v.Type().Elem()).Elem()
		number, err := strconv.ParseInt(name, 10, 64)
		if err != nil || !fill(value, from.Get(name)) {
			return false
		}
		key.SetInt(number)
		v.SetMapIndex(key, value)
	}
	return true
}
