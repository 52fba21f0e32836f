-- Kestrel's revenue by event, on the tables of `baton sync`. A cancelled order counts as refunded.
SELECT event.key AS event,
       count(DISTINCT sale.key) FILTER (WHERE NOT sale.cancelled) AS orders,
       coalesce(sum(jsonb_array_length(hold.seats)) FILTER (WHERE NOT sale.cancelled), 0) AS seats,
       coalesce(sum(hold.cents) FILTER (WHERE NOT sale.cancelled), 0) AS cents,
       coalesce(sum(hold.cents) FILTER (WHERE sale.cancelled), 0) AS refunded_cents
  FROM baton."Event" event
  JOIN baton."Order" sale ON sale.event = 'Event/' || event.key,
       jsonb_to_recordset(sale.holds) AS hold(cents bigint, seats jsonb)
 GROUP BY event.key
 ORDER BY cents DESC, event.key;
