-- Kestrel's revenue by event, on the tables of `baton sync`. A cancelled order counts as refunded.
WITH sale (id, event, hold, is_refunded) AS (
       -- From a wallet. Such an order may have several holds.
       SELECT 'Order/' || key, event, jsonb_array_elements(holds), cancelled FROM baton."Order"
        UNION ALL
       -- By card, after a reservation.
       SELECT 'CardOrder/' || key, event, hold, false FROM baton."CardOrder"
        UNION ALL
       -- By card, from a browser. The run has tickets for its result once it is paid.
       SELECT 'CardSale/' || key, event, "$run" #> '{result,hold}', "isRefunded" FROM baton."CardSale"
        WHERE "$run" #> '{result,hold}' IS NOT NULL)
SELECT event.key AS event,
       count(DISTINCT sale.id) FILTER (WHERE NOT is_refunded) AS orders,
       coalesce(sum(jsonb_array_length(hold.seats)) FILTER (WHERE NOT is_refunded), 0) AS seats,
       coalesce(sum(hold.cents) FILTER (WHERE NOT is_refunded), 0) AS cents,
       coalesce(sum(hold.cents) FILTER (WHERE is_refunded), 0) AS refunded_cents
  FROM baton."Event" event
  JOIN sale ON sale.event = 'Event/' || event.key,
       jsonb_to_record(sale.hold) AS hold(cents bigint, seats jsonb)
 GROUP BY event.key
 ORDER BY cents DESC, event.key;
